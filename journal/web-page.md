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
