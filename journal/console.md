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

## The answer first

**The problem.** Both pages led with tokens a second, and accuracy was in a tooltip. Neither said which release a device had, and no server knew how many bytes it had used.

They now lead with each task's own figure, its trend, and the decisions that wait. The trend comes from the ledger's last 30 reviews of each cluster, so a report needs no earlier report.

**Where the bytes come from.** Counting them on the servers would miss retries and headers, and would need a sum over every server. The device already counts them for its cap, so it says so.

| Carried by | Why, or why not |
| --- | --- |
| A record of its own at each device's finish | 100,000 more records a night, for a display |
| The check-in for each leg | It misses the last leg, which in a pilot is half of the night |
| **The first report, each update, and the report of its adapters** | No new record. It misses the vote on a night that is held |

On a real fleet of nine devices, eight agreed with their own histories to 0.01 MB. The ninth, whose night was held, showed 4.6 of 5.8 MB.

**Wrong guesses**, all found by looking at that fleet's fourth night, after the scripted pages had looked right:

- I called any fall "worse". A released night whose ROUGE-L went from 0.655 to 0.649 then got worse in the headline. The verdict has already allowed for chance, so a fall that it passed is now no clear change.
- I drew the base model on the chart. With a loss of 7.3 there and 0.84 to 0.72 in the nights, the trend was a flat line.
- A report is written at the verdict, so it showed the whole fleet as lacking the release. A device that has the one before is now only due, until the next round opens.
- Versions' numbers alone misled: after a hold, the kept release is renumbered above the held one. Each is now named by its night.

**At 100,000 devices** in 500 depots, scripted through the real rules, a look at the fleet takes 3.7 s of one core, and the page is 30 kB. That would have stopped the dashboard from following the ledger, and from hearing heartbeats.
So a look is taken on another thread, at most a quarter of the time. The report takes 10 s, and its JSON is 48 MB.
