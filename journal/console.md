# One way to draw, for the report and the dashboard

**The problem.** The report must open from a file with no network, and the dashboard must stay light with 40,000 devices.

A charting library in the browser would have to be copied into the repository, and the data sent to it. Plots as images cannot
follow the reader's dark mode. Neither was built. Instead Python works out the coordinates, Jinja writes SVG, and the dashboard's
30 lines of script fetch the drawing again every two seconds. Both pages share their panels. Lines are thinned to 150 points and
the map to 2,000 devices, so the page is under 300 kB at 40,000 devices (tested), and is drawn at most once a second however many look.

The ledger's state has no history, so it cannot give a loss curve. The console therefore follows the log itself, from the last
snapshot but one, through the same code that writes `ledger.jsonl`. It proposes nothing.

**Wrong guesses.**
- I first divided tokens by the servers' CPU seconds. That flatters: a split server that idles all night costs nothing. On a
  small test night it gave 1,666 tokens a second against 1,074 with idle time counted. The report has both, and leads with the lower.
- Latencies first covered all devices, and an acknowledgement's 99th percentile came out at 9 s against a median of 77 ms.
  That was a device which the emulator had told to hold its update. They now cover normal devices only.
- The loss chart first shared the progress chart's axis, which runs to the forecast end. Early in a night the curves were a
  smear at the left edge. That was plain in the first screenshot, and no test would have said so.
- The map's eigenvectors took 90 s instead of 1 on crowded cores, because of BLAS threads. The dashboard uses one.
