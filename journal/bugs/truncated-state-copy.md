# A state file with an intact first copy blocked every start

**Found by** the storage tester, a model.

**Symptom.** After a key file lost its last byte or its second page, or was padded, the peer refused to start: "every copy of the value is damaged".

**Cause.** The length of both copies was derived from the length of the file.

**Fix.** If no copy is valid at those positions, the reader searches for a prefix that ends in its own checksum, and rewrites the file. A length field would have needed a new format.

**Test.** `state_file_of_any_length_is_repaired_from_its_first_copy`.

**Cost.** Each state file is read twice at a start.
