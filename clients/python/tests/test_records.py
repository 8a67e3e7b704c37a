"""Signing and verification, against the test vectors and against a peer."""

import itertools
import json
import random

import httpx
import pytest
from conftest import REPOSITORY
from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

from lumen_client import MAX_PAYLOAD_BYTES, AuthorKey, LumenError, Record, zip215
from lumen_client.record import HEADER, SIGNATURE_CONTEXT
from lumen_client.zip215 import BASE_POINT, FIELD_PRIME, GROUP_ORDER, add_points, multiply_point

VECTORS = json.loads((REPOSITORY / "crates/lumen-core/tests/record_vectors.json").read_text())


def get_error_code(encoded):
    try:
        Record(encoded)
    except LumenError as error:
        return error.code
    return None


@pytest.mark.parametrize("vector", VECTORS["valid"], ids=lambda vector: vector["name"])
def test_signing_reproduces_valid_vector(vector):
    key = AuthorKey(bytes.fromhex(vector["secret_key"]))
    record = key.sign_record(bytes.fromhex(vector["payload"]), vector["timestamp_us"])
    assert record.encoded.hex() == vector["record"]
    assert (record.id, record.address) == (vector["id"], vector["address"])
    assert (record.author, record.timestamp_us) == (key.author, vector["timestamp_us"])
    assert record.payload.hex() == vector["payload"]


@pytest.mark.parametrize("vector", VECTORS["invalid"], ids=lambda vector: vector["name"])
def test_invalid_vector_gets_its_error_code(vector):
    assert get_error_code(bytes.fromhex(vector["record"])) == vector["error"]


def test_signing_refuses_values_past_the_limits():
    key = AuthorKey.generate()
    assert len(key.sign_record(bytes(MAX_PAYLOAD_BYTES)).payload) == MAX_PAYLOAD_BYTES
    with pytest.raises(LumenError, match="record_too_large"):
        key.sign_record(bytes(MAX_PAYLOAD_BYTES + 1))
    with pytest.raises(LumenError, match="record_too_large"):
        key.sign_record(memoryview(bytes(MAX_PAYLOAD_BYTES + 8)).cast("d"))
    with pytest.raises(LumenError, match="timestamp_us"):
        key.sign_record(b"", 2**63)


def list_encodings(point):
    """Returns the canonical encoding of `point` and all non-canonical ones."""
    x, y = (value * pow(point[2], -1, FIELD_PRIME) % FIELD_PRIME for value in point[:2])
    y_values = [value for value in (y, y + FIELD_PRIME) if value < 2**255]
    signs = [x % 2] if x else [0, 1]
    return [(value | sign << 255).to_bytes(32, "little") for value in y_values for sign in signs]


def list_coset_encodings(scalar):
    """Returns the encodings of [scalar]B plus each of the 8 points of small order."""
    generator = multiply_point(GROUP_ORDER, zip215.decode_point((3).to_bytes(32, "little")))
    point = multiply_point(scalar, BASE_POINT)
    points = [add_points(point, multiply_point(index, generator)) for index in range(8)]
    return sorted({encoding for point in points for encoding in list_encodings(point)})


def create_torsion_records(secret_scalar, nonce):
    """Returns records that satisfy the cofactored equation, with torsion in the key and in R."""
    records = []
    encodings = map(list_coset_encodings, (secret_scalar, nonce))
    for public_key, commitment in itertools.product(*encodings):
        content = HEADER.pack(1, public_key, 0) + b"torsion"
        challenge = zip215.compute_challenge(commitment, public_key, SIGNATURE_CONTEXT + content)
        response = (nonce + challenge * secret_scalar) % GROUP_ORDER
        records.append(content + commitment + response.to_bytes(32, "little"))
    return records


def is_accepted_by_libsodium(encoded):
    try:
        VerifyKey(encoded[1:33]).verify(SIGNATURE_CONTEXT + encoded[:-64], encoded[-64:])
    except BadSignatureError:
        return False
    return True


def get_peer_error_codes(data_directory, records):
    response = httpx.post(
        f"http://{(data_directory / 'api-address').read_text()}/v1/records/batch",
        headers={"Authorization": f"Bearer {(data_directory / 'api-token').read_text()}"},
        content=b"".join(len(encoded).to_bytes(4, "big") + encoded for encoded in records),
        timeout=180,
        trust_env=False,
    )
    return [json.loads(line).get("error", {}).get("code") for line in response.iter_lines()]


def test_verdicts_on_edge_cases_equal_those_of_a_peer(data_directories):
    valid = create_torsion_records(12345, 678) + create_torsion_records(12345, 0)
    assert len(valid) == 8 * 8 + 8 * 14
    assert not all(map(is_accepted_by_libsodium, valid))
    invalid = [*create_torsion_records(0, 0), b"", valid[0][:104], bytes(MAX_PAYLOAD_BYTES + 106)]
    generator = random.Random(1)
    for encoded in valid:
        unreduced_response = int.from_bytes(encoded[-32:], "little") + GROUP_ORDER
        altered = bytearray(encoded)
        altered[generator.randrange(len(altered))] ^= 1 << generator.randrange(8)
        invalid += [encoded[:-32] + unreduced_response.to_bytes(32, "little"), bytes(altered)]

    codes = [get_error_code(encoded) for encoded in valid + invalid]
    assert [code is None for code in codes] == [True] * len(valid) + [False] * len(invalid)
    assert codes == get_peer_error_codes(data_directories[0], valid + invalid)
