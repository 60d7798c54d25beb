# The full night, and 1,000 machines

**The problem.** One replica had been tuned on steps of about a thousand examples. A night of 40,000 devices has steps of 20,000, and had never been run.
[The results](../benchmarks/results/one-replica/README.md) have the figures that were kept. The two first nights below were read from their progress lines, and their files are lost.

## Large steps ran too hot

A step's length grew with the root of its tokens, without limit. The first wide night, with steps of 42,000 examples, fell to a loss near 1 and rose again to 3.
So the length stopped growing at `USEFUL_TOKENS`, first 8,192, and the second night did not diverge. But a simulation of its smallest cluster, 7.4 million examples in 866 steps,
ended at 0.204, where the second design had 0.196. [These simulations](../benchmarks/results/recipe/4-large-steps.jsonl) followed, one run each:

| Rate, with a limit of 8,192 | 0.0007 | 0.001 | 0.00126 | 0.0015 | 0.0022 |
| --- | --- | --- | --- | --- | --- |
| Long-tailed `route`: 2.5 million, in steps of 4,000 | 0.267 | **0.253** | | 0.269 | 0.310 |
| Python: 1.6 million, in steps of 2,500 | 2.281 | 2.249 (at 0.00106) | 2.240 | **2.234** | |

The two want rates half as much again apart, and each loses 12 to 15 points of efficiency at the other's. **The limit is now 4,096**, which for large steps equals a rate of 0.00126, and leaves small nights alone.
The running system then gave 2.233 on that Python, so the simulation can be trusted to about 0.01.

| Also tried on `route`, against 0.269 at 0.0015, or 0.253 at 0.001 | |
| --- | --- |
| Momentum 0.6, at 0.0015 and at 0.001; momentum 0.3 | 0.256, 0.266; 0.266, 0.285: it only trades against the rate |
| The rate falls with the square root of the tokens; with the eighth root | 0.257; 0.280 |
| A shorter mean; wider blocks; fresher whitening; passes not scaled | 0.265; 0.263; 0.269; 0.269 |
| No slow devices | 0.263 |
| The devices' layer frozen; three times as quick | 0.263; 0.285 |

None reaches 70% for both kinds of task. **What binds is the number of steps.** A step takes a device's round trip, the tree and the optimizer, about 1.3 s, so a night of 35 minutes has some 1,600,
where pooled training takes 20,000 on a tenth of the data. A four-hour night on fewer servers would have seven times as many; that is not measured.
In the full night `damage` fell from 0.179 to 0.127 over the last 40% of its examples, far more than over the doubling before. So its steps are probably still too long in mid-night.
A rate that observes its own overshoot is the next thing to try.

## More servers are not more speed

The full night was first started with four split servers on each machine of devices. It trained 90,000 examples a second. But the emulated devices had too little processor left,
their round trips lengthened, the idle servers asked for more legs, and 18,000 were open, with steps of 50,000 examples. [It was stopped](../benchmarks/results/one-replica/kestrel/progress-of-the-abandoned-start.txt) after two minutes, and begun again with two.
That gave 55,000 a second, steps half as large, and a training loss at 9 million examples of 0.3 to 0.4, against 0.5 to 0.9.

The same shows at 1,000 machines, where a step holds up to 200,000 examples. The rate for each core holds fairly well, and the night learns less than one on 8.
One replica for each machine was only simulated, and with four it lost: 2.296 against 2.268. At 1,000 it may well win, and was not tried.

## What is left

- **An owner publishes nothing while it stacks a backlog.** When a whole fleet hands in at once, as at a night's end or on 1,000 machines, acknowledgements take up to 44 s, and receipts wait for versions.
- **Split servers idle a third of the time** at 40,000 devices. Part was [a veto in admission](admission.md#a-veto-that-starved-the-servers), found while this night ran. How much is not known.

## Wrong guesses

- That machines which vanished had run out of memory. One went with a third of it free.
- That starting 1,000 machines would take less than its estimate, as 53 had. It took 14 minutes with the copying of files, which left two for the night.
