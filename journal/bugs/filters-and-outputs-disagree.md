# Filters, counts and outputs disagreed, and a checklist downloaded the archive

**Found by** the client tester, a model, on real processes of 69876ded.

**Symptoms.** A point that `--area` selected at 4.35 E was exported at 92 E, because it had the property `long`. A line was neither selected nor counted. A record that matched by its `scientificName` had the species `NA`.
`--where locality=H̱ula Valley` omitted the identical text. For 20 matches among 20,000 records, 129 taxon keys cost 4.3 MB, as much as no filter.

**Cause.** There were two filters: an exact one at the reader, and an approximation for holders, which only the holders counted with. The approximation normalized its text twice, and expanded each value into its spellings, until it fell back to "has the field".
Aliases were resolved in four places, each by its own rule.

**Fix.** Holders evaluate the exact filter, and the approximation is deleted. `ObservationFields` resolves every alias, for filters, columns and formats. A record has one position: the first of its members, geometry and properties that is valid on both axes.
A number that is no valid degree is counted as unusable, which the tester of this fix, a model, found missing. Text is composed again after lowercasing.

`@species` keeps several values in a filter. With only the first, a search for a subspecies would miss every GBIF record, whose `species` is the binomial.

**Cost.** A range compares rounded numbers first, and parses digits only at a bound. A filter's message is larger by its exact numbers.

**Tests.** `record_is_exported_at_the_place_and_date_at_which_it_was_selected` on 20,000 seeded payloads, `point_is_exported_where_the_area_selected_it`, `holders_receive_every_value_of_a_filter_at_the_limit`, and `letter_that_composes_only_in_lowercase_matches_in_both_cases`.
