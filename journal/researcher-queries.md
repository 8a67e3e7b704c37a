# Queries for researchers: filters, cursor, Parquet

A researcher could only export everything, by timestamp or by author, and each of those read the whole archive. This entry has the
user-facing decisions and the measurement. [Listings](../docs/protocol/writes-and-reads.md#listings) has the protocol.

## What a filter must match

The five public sample files, as `lumen import` publishes them, decided the rules. Every value is text. Two files have decimal commas,
and one counts `1,000000` butterflies. The species is in `species`, `scientificName`, `ScientificName` or `Wetenschappelijke naam`,
with or without an authority. The longitude has four names. Exact equality on a named field would have found one file of the five.

| Option | Verdict |
|---|---|
| Byte equality and JSON numbers only | Finds no number in any imported table. |
| An expression language | Needs quoting rules, and bounds on work that a remote peer chooses. Nothing asked for it. |
| One option, with `a..b` meaning a range | A mistyped bound would silently become an equality that matches nothing. |
| `--where`, `--range`, and `--species` and `--area` on lists of usual names | Chosen. The lists are expanded before the filter is sent, so holders of different releases agree. |

Repeating a field means "or", which needs no escape for a separator in values. That makes `year=2000..` with `year=..2010` match everything,
so overlapping ranges are an error. A reversed range is an error too, and only `--area` wraps. `1,250` is ambiguous within one record; a holder takes
the comma as decimal, as import does, while Parquet sees the whole column and keeps it text.

On 8 real peers with all five files (15,814 rows), two areas, two species, `n=2` and a range of years gave exactly the counts of pandas on the original files.

Columns are chosen after verification, at the reader. A projected row has no signature, and a 1% filter meets its target without projection.

## The cursor file

The cursor is the set of written IDs, so the only way to lose a record is to add an ID whose record is not stored. Hence:

- The next cursor is built from the IDs read back from the output, made durable, and renamed after the output. A kill in between repeats records.
- `--cursor` refuses stdout: with `| head`, a small export fits the pipe's buffer and succeeds unread.
- The old message for an existing output said "delete it". With a cursor, that advice loses the records.
- Python marks a record only when the caller asks for the next one, and saves only on request.

The price is 16 B per record on the researcher's disk, read and rewritten by each run: 32 GB for the whole archive. And a filter with a
cursor re-reads all records that do not match, because the cursor does not know them. Neither cost follows the new records. A cursor of
rejected IDs would need their transfer, 32 GB, once; it was not built.

## Parquet

The `parquet` crate of arrow-rs is used without its `arrow` feature, which would add six crates for what a flat table does not need. The release binary grew from 30.5 to 32.6 MB, with the rest of this work.
Types are inferred in the pass that already collects the CSV header. Daily files can then differ in type, which breaks reading them as one
table, so `--columns` takes declared types.

## Interface timings

Real processes: 8 peers on tmpfs, release build, on a 32-core host with a load average of 50 to 200, so only ratios within a row mean much. Seconds, range of 3 runs unless single.

| Operation | 15,814 records | 1,015,814 records |
|---|---|---|
| Command: JSON Lines, CSV, Parquet | 0.17-0.21, 0.25-0.40, 0.23-0.31 | 3.1-3.3, 3.9-4.7, 5.3-6.7 |
| Command: one species; a cursor with nothing new | 0.05-0.06; 0.02 | 0.7-0.8; 0.2-0.3 |
| HTTP, one page at a time: JSON, Parquet, one species | 0.4, 0.7, 0.1 | 17, 35, 4.8 |
| Python: `read_table`, with 3 columns | 0.9-1.1, 0.4-0.5 | 28-34, 16-17 |
| Python: one species; a cursor with nothing new | 0.2-0.3; 0.03 | 1.9-2.0; 0.2 |

The worst gap was `read_table`, at 5 times the command.

1. Wrong guess: Python read each dense range sequentially. Splitting the ranges alone changed nothing (27 to 30 s), because the peer was the limit.
2. The peer used 94 CPU-seconds, most of it to wake 32 threads and to set up a compressor for each of about 130 columns of each page. One thread and no
   compression take 32. `read_table` is now 22 to 24 s beside the command's 9 to 11 s, under a higher load. Joining the pages in Python is 7 s of that.

Starting every walk with 12 long ranges, which selective queries need, made a plain export 20 to 35% slower than before (3 alternating runs) and doubled its memory: the
requests drain at the end of each long range. Only selective walks start long now. Afterward, new and old took 5.4-7.1 and 4.8-5.8 s as JSON Lines, and 9.2-10.3 and 8.8-10.5 s as CSV.

## The measurement

[The last section](#measurement) has the results, from real processes. Two rehearsals on one host, with 30 and 200 peers, showed two errors in the method:

- The kernel's `rchar` said that a filter with a cursor read the archive 15 times, and I reported a fault. It was the scrub, which all peers run in bursts and in phase, so a
  10 s idle sample does not cancel it. In the large run, `rchar` was 2.2 to 2.4 times the archive during a filter, and 0.002%, 0.8% and 22% during the three listings by author.
  The figures therefore use the stores' own counter, which is not independent of the product. Where no burst fell into a run, both agreed: 0.10 MB, and twice 4.31 MB.
- Each peer's namespace has a second link, on which the harness polls the status. Counting it made the idle network send 400 to 500 kB/s instead of 65 to 90.

The large run was stopped after the author and species queries, for lack of machine time, and continued on the same network with `--queries cursor,writes`. So `--area`, and a filter
with a cursor, were checked only in the rehearsals, on 150,000 and 300,000 records. Both were exact there.

A filter takes 200 s for 4 GB, although the machines were 80 to 90% idle in one sample of 2 s, and at most 11 of 20 read their disks. The walk's 12 requests are for adjacent ranges, which have the same holders, and
each record is a separate read from a cold disk. More requests, spread over the ring, should shorten it, but the output would have to be reordered. That was not tried.

## Import's privacy check

A bare number now counts as a telephone number in a column `cell`, or in a row that has a cell such as `phone`. "Beside" became "in the same row", because JSON has no order;
columns named as IDs are exempt, or `device=phone` would question every `gbifID`. 8 digits are the minimum, since raster cell numbers in R reach 7.
The comparison with published rows uses the same rule, so that dropping the number does not make the row new. These cases are model-written tests; the earlier probe files were not rerun.

## Duplicated code

`api/body_budget.rs` and `lumen-net`'s `fair_quota.rs` share a map of reservations and a `Drop`, about 15 lines. One evicts stalled HTTP connections in order of age and may be exceeded;
the other has limits per peer and preempts streams by share. A common type would take both policies as parameters and be longer than the two, so they stay apart. The other
pairs in `crates/lumen` are OpenAPI attributes and option declarations.

The manual's figures for 200 peers were measured at about commit `cb7efba`. In the first seconds of a filter, 21 single writes took a median of 97 ms, as they did without it.

## The figures at 47e6cf01

### Cost

Calculated, not measured, for 2 billion records of 400 B (800 GB) on 40,000 peers, with 80 ms round trips and a reader with 100 Mbit/s down and 20 up.
Every query asks the holders of about 80,000 ranges, up to 512 at once. [The journal](concurrent-listings.md#40000-peers) has the arithmetic.

| Query | Holders read | Transferred | Time |
|---|---|---|---|
| Everything | 870 GB | 310 GB | 17 hours |
| `--cursor`, 0.1% new | 0.87 GB | 1 GB | 25 minutes |
| `--author`, 100 records | 13 MB | 0.22 GB | 1.5 minutes |
| A filter with few matches, if a holder reads 50,000 records/s | 870 GB | 0.35 GB | 3 minutes |
| The same at 10,000 records/s | 870 GB | 1.7 GB | **15 minutes** |
| A filter that matches 1% | 870 GB | 4 to 9 GB | **Over 11 minutes** |

These costs of `--cursor` follow the archive, not the new records:

- The file has 16 B per exported record, 32 GB for everything, and each run reads and rewrites it.
- Each run received the retractions of records that are not in the cursor again. With a filter, [that has ended](bugs/filter-downloads-all-retractions.md).
- Holders cache in memory which records did not match a filter. A range is read again after its holder has restarted, or its slice has moved.

### Measurement

Simulation, in virtual time: the links above, NATs, 100 records per peer and one run each. The client requests one page after another, as Python does.
The times have no processor or disk time. The target is 10 s among 1,000 peers.

| Query | 300 peers | 1,000 peers | The reader's traffic among 1,000 |
|---|---|---|---|
| `--author`, 100 records | 1.8 s | 2.1 s | 5.5 MB |
| A filter that matches 1% | 2.0 s | 2.7 s | 8.7 MB |
| `--cursor`, 100 new records | 2.1 s | 2.1 s | 5.2 MB |

```sh
LUMEN_PEER_COUNT=1000 cargo test -p lumen-sim --test simulation print_query_costs -- --ignored --nocapture
```

The times of the selective queries below are upper bounds, because those runs scanned at most 12 ranges at once.

Real processes: 200 peers with 10 million records (3,985 MB) on 20 AMD EPYC virtual machines, in the emulated home network without churn.
The reader is behind a NAT, on a machine with 4 cores; the others have one, and their speeds can differ by a factor of 2. The figures are the range of 3 runs, and one run for everything and for nothing new.
Each result had exactly the IDs of a list that the benchmark derives from the generated archive.

| Query | Time | Read | Sent by all peers | Target |
|---|---|---|---|---|
| Everything | 312 s | 4,325 MB | 1,549 MB | |
| `--cursor`, 10,000 new records (3.98 MB), a third of them backdated | 7.2 to 8.1 s | 4.3 MB | 5.5 to 5.8 MB | Sent: at most 8.97 MB, twice their bytes plus 5 kB per peer |
| `--cursor`, nothing new | 5.4 s | 0 | 2.9 MB | By the same rule 1 MB, which it misses |
| `--author`, 100 records | 19 to 20 s | 0.1 MB (0.002%) | 3.9 to 4.0 MB | Read: under 1% |
| `--species`, 102,563 records | 200 to 231 s | 4,325 MB (1.09 times) | 55 to 57 MB (1.4%) | Read: at most 1.2 times. Sent: under 2% |

Sent bytes are the kernel's count, with IP headers, forwarding and the idle network's 65 to 90 kB/s. Read bytes are those that the stores request for records, by their own count.
They exclude the background scrub, and a cold disk reads a whole page for each record.

With 1 million records on 200 peers with replication 5 on one 32-core host, 3 runs gave exact results in these times:

| Query | Time | Cost |
|---|---|---|
| `--author` | 10.1 to 10.7 s | |
| `--species` or `--area` | 10.5 to 11.8 s | Reads 1.09 times the archive, and sends 1.2 to 1.6% of it |
| `--cursor`, 0.1% new | 13.4 to 14.4 s | Sends **3.5 to 4.5 MB**, against a target of 1.8 MB |

To repeat the large run, start `lumen-bench machine` with `--archive-records 10000000 --load 1@0 --churn-percent 0 --convergence-seconds 3600`, and then as root:

```sh
lumen-bench counters --data-directory /data/peers --listen 0.0.0.0:7001     # on every machine
lumen-bench queries --records 10000000 --start-time UNIX_SECONDS --counters 192.0.2.1:7001,192.0.2.2:7001,... \
    --reader /data/peers/peer-1 --writer /data/peers/peer-2                 # on one
```
