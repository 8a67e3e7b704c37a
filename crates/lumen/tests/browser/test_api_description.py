"""The real responses of the API fit its OpenAPI description."""

import gzip

import httpx
import pytest
from jsonschema import Draft202012Validator, FormatChecker

from peers import get_origin, start_cluster

STREAM = "application/vnd.lumen.record-stream"
FORMAT_CHECKER = FormatChecker([])
FORMAT_CHECKER.checks("int32")(lambda value: not isinstance(value, int) or value < 2**31)


@pytest.fixture(scope="module")
def client(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("cluster"), 4) as [directory, *_]:
        headers = {"Authorization": f"Bearer {(directory / 'api-token').read_text().strip()}"}
        with httpx.Client(base_url=get_origin(directory), headers=headers, timeout=90) as client:
            for species in ("Ardea", "Otis"):
                client.post("/v1/records", json={"species": species}).raise_for_status()
            yield client


def validate_value(value, schema, description):
    schema = {**schema, "components": description["components"]}
    Draft202012Validator(schema, format_checker=FORMAT_CHECKER).validate(value)


def validate_response(client, method, path, expected_status, template=None, **options):
    description = client.get("/openapi.json").json()
    operation = description["paths"][template or path][method]
    schemas = {item["name"]: item["schema"] for item in operation.get("parameters", [])}
    if "last_address" in schemas:
        validate_value(2**32 - 1, schemas["last_address"], description)

    response = client.request(method, path, **options)

    assert response.status_code == expected_status, response.text
    responses = operation["responses"]
    described = responses.get(str(expected_status)) or responses["default"]
    header_names = {name for name in response.headers if name.startswith("lumen-")}
    assert header_names <= {name.lower() for name in described.get("headers", {})}
    media_type = response.headers["content-type"].split(";")[0]
    content = described["content"][media_type]
    if media_type == "application/json":
        validate_value(response.json(), content["schema"], description)


@pytest.mark.parametrize(
    "name",
    [
        "status",
        "peers",
        "coverage",
        "invite",
        "recover",
        "regions",
        "recent-writes",
        "imports",
        "datasets",
        "import-options",
        "records",
        "writes",
        "write-ids",
        "write-ids/sum",
        "local/ids",
    ],
)
def test_plain_request_is_described(client, name):
    validate_response(client, "get", f"/v1/{name}", 200)
    validate_response(client, "get", f"/v1/{name}", 401, headers={"Authorization": ""})


@pytest.mark.parametrize("accept", ["application/json", STREAM, "application/vnd.apache.parquet"])
@pytest.mark.parametrize(("method", "path"), [("get", "/v1/records"), ("post", "/v1/new-records")])
def test_page_is_described(client, accept, method, path):
    parameters = {"limit": 1, "where": "species=Ardea"}
    if accept != STREAM:
        parameters["columns"] = "species"
    validate_response(client, method, path, 200, params=parameters, headers={"Accept": accept})


@pytest.mark.parametrize("accept", ["application/json", "*/*"])
def test_record_is_described(client, accept):
    path = f"/v1/records/{client.get('/v1/records').json()['records'][0]['id']}"
    validate_response(client, "get", path, 200, "/v1/records/{id}", headers={"Accept": accept})


def test_writes_are_described(client):
    validate_response(client, "post", "/v1/records", 201)
    validate_response(client, "post", "/v1/records", 400, params={"timestamp_us": 2**62})
    validate_response(client, "post", "/v1/records", 400, params={"timestamp_us": "soon"})
    validate_response(client, "post", "/v1/records/batch", 400, content=b"x")
    validate_response(client, "post", "/v1/write-lookup", 200)


@pytest.mark.parametrize(
    ("accept", "expected"),
    [(f"{STREAM}; q=0.0, application/json", "application/json"), (f"{STREAM};q=0.1", STREAM)],
)
def test_media_type_with_weight_0_is_not_chosen(client, accept, expected):
    assert client.get("/v1/records", headers={"Accept": accept}).headers["content-type"] == expected


@pytest.mark.parametrize("path", ["/v1/records", "/v1/uploads"])
def test_compressed_body_is_refused(client, path):
    headers = {"Content-Encoding": "gzip"}
    response = client.post(path, content=gzip.compress(b"heron"), headers=headers)

    assert response.status_code == 400
    assert "Content-Encoding" in response.json()["error"]["message"]
