# Web page: login, region map and import

Figures are from real processes of the dev build, on a shared 32-core machine at a load average above 100.
The rejected options were reasoned about, not built.

## Login

The page can publish irreversibly under the author's key, so its credential matters as much as the API token.

| Option | Verdict |
|---|---|
| The API token in the URL | It stays valid forever, and would be in the browser's arguments and history. |
| A cookie | Cookies ignore ports, so every other server on 127.0.0.1 would receive it. |
| A single-use code in the browser's arguments | Another local user can read it and redeem it while the browser starts. |
| A single-use code behind a redirect file with mode 0600 | Chosen. A sandboxed browser may be unable to read the file, so the link is also printed. |

## Region map

The counters of fetched records alone leave the map empty on a peer that is up to date. Stored counts could be
maintained on the ingest path, but that is the critical path and the page is rarely open. So each request scans an
index snapshot. With 12,000 to 96,000 records, the browser measured 3 to 39 ms per request over 47 requests; larger stores
were not measured. The page asks only after a change or 30 s, and pauses for 10 times the previous request's
duration, which bounds one tab's cost to about a tenth of a core.

The first version showed the records that sources had announced and not yet sent. In a real catch-up it read
"0 queued" with thousands of records missing. The page now
shows the number of sources.

## Import

The upload is streamed to an unnamed temporary file, so a killed peer leaves no copy of private columns. Preview
and publication are the same background job on the same upload, with and without `dry_run`. That validates the file
twice, but keeps no state between the steps except the file.

Previewing 1,000,000 rows (308 MB) took 19 s including the upload. The peer's peak resident memory rose from
24 MiB to 64 MiB, and its anonymous memory was 7 MiB afterward.

## Fetched counts that drifted

Fetched records were counted by their age on arrival, and stored records by their present age. Nine minutes after a catch-up the fetched
records had left the top row but their count had not, so a new import there was drawn as fetched.

| Option | Verdict |
|---|---|
| Replicas whose log location is after the start | No state, but compaction moves old records there, and pushed writes look fetched. |
| A list of the fetched timestamps | Exact, but 8 bytes per record without bound. |
| Aligned time boundaries | Chosen. Boundary k is a multiple of 2^k quanta, so a count in an interval aligned by its age is never divided later. A seeded test of 400 steps over several years matches the exact counts, with under 100 counters. The row labels now vary by a factor of 2. |

Own records became a third color, read from the index.

## What is left of a catch-up

The announced counts cover only the running rounds, 2 of 16 work units under a download limit. IDs are hashes, so the units that have
reported give the density of missing records for the rest. On real processes (20 peers, 200 kB/s, 7,493 records missing), stored plus
estimated records were 17,501, 17,435 and 17,441 in the first three seconds; the final count was 17,527.

## Recent records

A timestamp is the observation's, often years old, and compaction moves old own records to the end of the log. So neither orders "recent". Receipts have
the time of the save and exist in old stores too; pending records have none and are ordered by location. A list in memory would be empty after a restart.
With 2,000,000 own records (real processes, load average 96), 5 requests took 62 to 87 ms while all were pending, and 57 to 75 ms once saved. The region map took 58 to 84 ms.

## The form

The form repeated the command's options by hand, and ignored the rule that a date order needs a timestamp column. It is now built from the
argument parser's definition, and Publish sends back the options that the peer echoed with the preview.

## Firefox

Playwright's own Firefox is a patched build. Its `moz-firefox` channel drives Debian's through WebDriver BiDi, with the same tests. Playwright 1.65 and 1.66 fail there on
`emulation.setMediaFeaturesOverride`, which ESR 153 lacks; 1.64 works. Its `tap` activated no button, so touch is tested in Chromium only.
A lost connection is a TCP proxy that drops it, because the browsers' offline modes cannot lose a response and deliver its request.

## The design at 47e6cf01

### Panels

| Panel | Content |
|---|---|
| Header, Problems, Totals, Traffic, Neighbors | What `lumen status` and `lumen peers` show. The header is green only if the slice is complete, there is no problem, and Coverage has nothing in red. |
| Ring | This peer's slice as the outer arc and its neighbors' slices inside, colored by state. |
| Regions | The slice's records by address and age, divided into those written here, those fetched by sync, and the others. |
| Coverage | The machines with a complete copy of each address, in red where they are fewer than 4. If the slice is under 1/32 of the ring, it is updated only by **Measure**. |
| Recent imports | The latest 20 imports and every unfinished one. |
| Your datasets | On request, each dataset with a button that withdraws it. |
| Your recent records | The latest 20 records written through this peer, or up to 1,000. Pending ones are first. |
| Find your records | Up to 1,000 records written through this peer that contain all the given words, in any case. |
| Your records in the network | On request, up to 1,000 arbitrary records with this peer's author key, whichever machine wrote them. |
| Look up a record | Any record in the network by its ID, with a button that withdraws your own. |

A figure is either current, or gray and labeled with its time.

### Importing a file

Choose a file of up to 1 GiB, press **Preview**, answer any question, and press **Publish**. For an edited file, the question offers to publish the corrections. The formats and options are those of
`lumen import`. A file with the name of an earlier one gets the options of that dataset, and the preview lists them.

Answers belong to one table of one file. Choosing a file, even the same one, or changing **Table** clears the options of the last preview, except
**Timestamp column**, **Time zone** and **Drop columns**. Changing **Header line** also keeps the format and **Skip lines**. Changing **Last line** clears only a choice to publish private data.

The import continues if you reload or close the tab, but not after the peer restarts. The page then shows it as a problem: **Continue** fills in its options, so that
choosing a file with the same content publishes the remaining rows, and **Dismiss** gives those up. The peer keeps one upload in its `TMPDIR`, until the next upload or withdrawal, an idle hour or its exit.

### Access

| Concern | Measure |
|---|---|
| The API token | It never reaches the browser. `lumen open` uses it to get a login code, which the page exchanges for a session token. |
| Other users of the machine | The browser's argument is `open-page.html` in the data directory (mode 0600), which redirects to the link. The code is in the link's fragment, so it is in no request line or referrer. |
| Other local servers | The session token is in the tab's `sessionStorage`, which unlike a cookie is separate for each port. |
| A leaked session | It can read status and records, import files, dismiss their imports and withdraw your records. It cannot get the ticket, pause, leave or create sessions. It ends after 24 idle hours, at a restart, or when 32 others were used more recently. |
| Markup in payloads, cells, file names and machine IDs | The page creates only text nodes from them. Its content security policy forbids inline code, other hosts, framing and the parsing of strings as HTML. |
