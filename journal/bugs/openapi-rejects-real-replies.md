# The OpenAPI document was not valid

**Found by.** An independent test of the system as deployed, run by a model.

**How it showed.** Validators refused `/openapi.json`: 25 responses had no description, and two operations were called `movements`. In 0.3.0 the
replies about users also failed their own schema, which another change has since mended.

**Cause.** The generator leaves out an empty description, and names an operation after its handler.

**Fix.** A response with no description gets its status's name. The console's export is `export_movements`.

**Test.** `the_openapi_document_uses_each_operation_id_once` and `the_openapi_document_describes_every_response`.
