# The same file became a second request after a change of schema

**Found by** an independent model tester of clients. After the first hospital reordered its columns, a notebook cell made a new request. Once that was
approved, the cell's idempotency key started and paid for a second run. For a request of 0.2, any added column did the same.

**Cause.** The id is a hash of the document, which lists the columns in schema order. Before version 3 its release also numbers them.

**Fix.** `submit_request` first looks among the author's latest 1,000 requests that match the title, for an equal draft whose release every present schema still gives.
Sorting the columns would have covered only new requests.

**Cost.** One more call for each submission, and one for each earlier request of that title that the client has not cached.

**Test.** `test_the_same_file_is_the_same_request_while_its_release_is` in `tests/cli/test_schema_differences.py`.
