# Endpoints ignored unknown parameters

Found by the clients tester, a model, with real processes.

**Symptom.** `POST /v1/recover?dry_run=true` recovered.

**Cause.** Only handlers with parameters parsed the query.

**Fix.** One middleware compares the names with the OpenAPI description of the endpoint.

**Test.** `every_endpoint_refuses_an_unknown_parameter`.

**Cost.** The first request with a parameter builds the description once.
