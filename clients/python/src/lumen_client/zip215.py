"""Ed25519 verification with the verdicts of a peer: ZIP-215, without small-order keys.

libsodium accepts a subset of the valid signatures, which includes all that ordinary signers make.
Only a signature that it rejects needs the slower arithmetic below, whose inputs are all public.
"""

import hashlib

from nacl.exceptions import BadSignatureError
from nacl.signing import VerifyKey

FIELD_PRIME = 2**255 - 19
GROUP_ORDER = 2**252 + 27742317777372353535851937790883648493
COFACTOR = 8
CURVE_D = -121665 * pow(121666, -1, FIELD_PRIME) % FIELD_PRIME
SQRT_MINUS_ONE = pow(2, (FIELD_PRIME - 1) // 4, FIELD_PRIME)

# Extended coordinates (X, Y, Z, T), with x = X/Z, y = Y/Z and xy = T/Z.
Point = tuple[int, int, int, int]
IDENTITY: Point = (0, 1, 1, 0)


def decode_point(encoding: bytes) -> Point:
    """Accepts non-canonical encodings. Raises `ValueError` if no point has this y coordinate."""
    sign, y = divmod(int.from_bytes(encoding, "little"), 1 << 255)
    x_squared = (y * y - 1) * pow(CURVE_D * y * y + 1, -1, FIELD_PRIME) % FIELD_PRIME
    root = pow(x_squared, (FIELD_PRIME + 3) // 8, FIELD_PRIME)
    for candidate in (root, root * SQRT_MINUS_ONE % FIELD_PRIME):
        if candidate * candidate % FIELD_PRIME == x_squared:
            x = candidate if candidate % 2 == sign else -candidate
            return (x, y, 1, x * y)
    raise ValueError(f"{encoding.hex()} does not encode a point")


BASE_POINT = decode_point((4 * pow(5, -1, FIELD_PRIME) % FIELD_PRIME).to_bytes(32, "little"))


def add_points(left: Point, right: Point) -> Point:
    """Applies the complete addition law of the twisted Edwards curve."""
    (x1, y1, z1, t1), (x2, y2, z2, t2) = left, right
    x_numerator, y_numerator = x1 * y2 + y1 * x2, y1 * y2 + x1 * x2
    z_product, t_product = z1 * z2, CURVE_D * t1 * t2 % FIELD_PRIME
    x_denominator, y_denominator = z_product + t_product, z_product - t_product
    return (
        x_numerator * y_denominator % FIELD_PRIME,
        y_numerator * x_denominator % FIELD_PRIME,
        x_denominator * y_denominator % FIELD_PRIME,
        x_numerator * y_numerator % FIELD_PRIME,
    )


def multiply_point(scalar: int, point: Point) -> Point:
    """Multiplies in variable time. `scalar` may be negative."""
    product = IDENTITY
    for bit in f"{scalar % (COFACTOR * GROUP_ORDER):b}":
        product = add_points(product, product)
        if bit == "1":
            product = add_points(product, point)
    return product


def has_small_order(point: Point) -> bool:
    """Returns whether the order of `point` divides the cofactor."""
    x, y, z, _ = multiply_point(COFACTOR, point)
    return x == 0 and y == z


def compute_challenge(commitment: bytes, public_key: bytes, message: bytes) -> int:
    """Hashes the encodings as they are, also if they are not canonical."""
    digest = hashlib.sha512(commitment + public_key + message).digest()
    return int.from_bytes(digest, "little") % GROUP_ORDER


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Returns whether a peer accepts the 64-byte `signature`."""
    try:
        VerifyKey(public_key).verify(message, signature)
    except BadSignatureError:
        return check_cofactored_equation(public_key, message, signature)
    return True


def check_cofactored_equation(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """Checks that [8](R + [k]A - [s]B) is the identity, s is canonical and A has large order."""
    try:
        key_point, commitment = decode_point(public_key), decode_point(signature[:32])
    except ValueError:
        return False
    response = int.from_bytes(signature[32:], "little")
    if response >= GROUP_ORDER or has_small_order(key_point):
        return False
    challenge = compute_challenge(signature[:32], public_key, message)
    expected = add_points(commitment, multiply_point(challenge, key_point))
    return has_small_order(add_points(expected, multiply_point(-response, BASE_POINT)))
