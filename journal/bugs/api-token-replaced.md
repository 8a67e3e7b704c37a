# A power loss or a read error replaced the API token

**Found by** the storage tester, a model. The read error was found by reading.

**Symptom.** After a power loss 6 s after the first start, `api-token` was empty. The peer made a new token, and clients got 401.

**Cause.** The file was never fsynced. Any error in reading it also counted as damage.

**Fix.** The file and the directory are fsynced before the API starts. Only an absent or invalid token is replaced; another error fails the start.

**Test.** `unreadable_api_token_is_not_replaced`. The power loss was checked on an ext4 loop device, and has no test in the suite.

**Cost.** Two fsyncs at the first start.
