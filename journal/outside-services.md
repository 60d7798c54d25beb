# Outside services that are silent, slow or incomplete

**The problem.** Fleettune calls two services that it does not run: the Hugging Face Hub and a bucket. Three scripts with mock servers showed that each
could stop it with no word: bugs [2009](bugs/2009-a-silent-hub-hung-a-command.md), [2010](bugs/2010-a-bucket-without-bulk-deletion-was-never-swept.md) and
[2011](bugs/2011-a-long-listing-made-every-store-node-unwell.md). The only other outside calls are a user's hooks and metrics, which already had limits.

## The Hub

Its client sends the requests for a model's commit and its list of files with no timeout, and neither of its two variables for timeouts reaches them.

| Option | Why not, or why |
| --- | --- |
| Take the cache first, and ask only if something is missing | Without the list of files, a cache that lacks `chat_template.jinja` cannot be told from a model that has none, and conversations would be trained in another form. A bare name would also stay on an old commit. Not built. |
| Python's default timeout for sockets | The HTTP library sets each socket's own timeout, to none. Read, and not tried. |
| Ask once ourselves with a timeout, and then let the client go on | A mirror that answers the first request and not the second still hangs. Not built. |
| **A hook that gives a timeout to each request that has none** | The client then falls back on the cache by its own rules, and checks that against the list of files if it has one. Chosen. |

The client passes on a proxy's refusal even when the model is cached, so any failure now gets one try of the cache alone.
The hook needs the client's present HTTP library, so the least version of the client rose to 2. With timeouts of 2 s, the script's `check` ends in 6 s, where it had not ended in 60.

## The bucket

| Option | Why not, or why |
| --- | --- |
| Bulk deletion, and single requests once it is refused | Two paths, and a guess at which refusals mean "not implemented". Not built. |
| **Single requests always, 64 at once** | Every provider has them, and each blob has already cost one PUT. Chosen. A name that is missing is no failure, since some providers answer 404. |
| Probe deletion all the time | A node would be unwell from its start, which also takes it out of a Kubernetes service, where it used to work until the quota was full. Not built. |
| **Note a failed deletion, and probe only until one works** | `status` shows the bucket's own words. Without the probe the note would stay for ever, since callers turn to another node. Chosen. |
| List only from a prefix onwards | It trusts each provider's `start-after`, and a wrong listing hides snapshots. It would not help the count, which needs everything. Not built. |
| **Count in the background** | Health asks for one short listing. A put waits for a count only if it would pass the quota. Chosen. |

The script showed only the health check. Reading the code showed two worse effects of the same cause:

- Every five seconds each put listed the whole store before it wrote, and so did all puts that came meanwhile. A backlog of updates therefore slowed the intake that made it.
- A node gave up any listing after 30 s. At 0.15 s a page that is 200,000 blobs, after which nothing could ever be swept. The limit is now 30 s for each page.

No real provider's latency was measured. The figures are a mock's.
