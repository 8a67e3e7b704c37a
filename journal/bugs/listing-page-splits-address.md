# A listing parted a record from its retraction

**Found by** the tester of corrections, a model. Without any fault, `limit=1` listed 39 to 51 of 400 withdrawn records, and `limit=10` listed 4 to 10. The copies were the publisher's own, outside its slice.

**Cause.** A step moved its end back to an address boundary only if it had a record at a lower address. Reading the code showed three more ways to the same result:

- A holder ended its page just below the next ID. If that record was withdrawn before the next page, half of the retractions lay below the cursor, and the listing had neither.
- No store sends a known ID. A client that knew the retraction got its target from a holder that lagged.
- A client that knew the target did not get a retraction that the quorum had only in its unmatched form.

**Fix.** A step has only whole addresses. It removes withdrawn records first, and is cut afterwards. Holders end their pages at an address where they can, so this needs no further request. An address that does not fit one response, or that has both known and new IDs, is scanned by itself without known IDs.
Beyond 256 scans or 16 MiB it is uncovered. Only a flood of retractions by other keys gets there.

**Cost.** For 100,000 records on 5 real peers, the reader sent the same bytes as before: 24 kB for an export, and 9 kB with a filter or an unchanged cursor.

**Rejected:** cutting the page inside an address after the removal, which keeps `limit` exact. A record beyond the cut can be withdrawn before the next page, with a retraction below the cursor. Listing that retraction there would repeat it whenever the first page had it too.
So a page with retractions can exceed `limit`, by the records of one address. A page without them is still cut.

An address that needs several responses is not one snapshot: a record that was withdrawn between two of them was missing together with its retraction. That took over 100 retractions by other keys at its address.
The reader now repeats the scan with the IDs that it has, until one response covers the whole address. That is one more step for such an address. Repeating the parts would not do, because each part can meet another quorum.
While its holders differ by more IDs than one request can list, the address is uncovered.

**Tests.** `retractions::whole_addresses` in the simulator.
