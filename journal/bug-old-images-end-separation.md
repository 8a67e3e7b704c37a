# Images from before a partition count as returned writers (open)

**Found by** the second core tester, a model. 4 writers saved records in a partition and shut down during the transfer. 2 returned from disk images that were older than the partition, and reads were `not_found`.

**Cause.** `find_missing_partial_quorum` counts every undamaged claim as a replica, whatever its age.

**No fix was tried**, for lack of time. The images were minutes old, which is below the resolution at which two peers' claims are ordered. A lagging claim would have to carry
each separated holder's own claim time from its return, so that an earlier time exposes an image.

**Test.** `known_issue_old_images_end_the_wait_for_separated_holders`.
