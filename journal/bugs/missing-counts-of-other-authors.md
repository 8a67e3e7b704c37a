# A query by author counted other authors' missing values

**Found by.** CI. A Python test expected one record without a date and got two. It had failed once before, and had then passed 90 times by itself.

**Cause.** Holders select an author's records by a 16-bit tag, and the reader drops the others. But holders count the missing values, and included those others.
The test shares its peers with one that writes 2,500 records, so it failed in about 4% of full runs (arithmetic). In the full archive, a count could have been 30,000 too high.

**Fix.** A holder compares the whole key before it counts. Its cache of rejected records has no authors, so a query by author reads those with a missing value again.

**Test.** `record_of_another_author_with_an_equal_tag_is_not_listed`, with a cold and a warm cache.
