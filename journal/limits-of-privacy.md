# What stays open in privacy, and why

These known limits were looked at again for 0.3.0. Each says whether it rests on a trial or on an argument.

**A split server can rebuild the text.** No fix within split learning, by argument. The server has the base model and the version, so it can test any guess at a token against the activations. To fail that test they must say little of the text, and then its layers cannot learn from it.
A deeper cut and a coarser codec [protected nothing](leakage.md), and noise [either left the text readable or stopped the learning](planted-secrets.md). It now rebuilds made-up phone numbers by default.

**A coordinator that makes up centres can draw out an example.** Closed for examples that name their task, of which nothing is now said. For others four attempts failed (bug 80).
A choice that does not depend on any one example needs noise, and that much noise misplaces 9 to 42% of small devices.

**A cloned or wiped disk puts an example in a second fingerprint.** Closed for examples that name their task. For others, a wiped disk with 40 examples that it has described, and one with 40 new ones, have the same disk and the same ledger. One must stay silent, and the other must speak, or its task is never found.
To tell them apart the servers would have to keep a note of each untrained example. Bug 212 has the attempt at equal noise. After a rebase the old fingerprint is of another model, and the same examples are all that can found the new clusters.

**One who knows the fleet's knock keeps devices at its address out.** A knock of each device's own was tried on the lobby alone: an id with a MAC, and turns by id in place of address.
Four devices called behind 48 hoarded sockets at their own address, in a lobby of 16. So many of the four got in:

| The hoarder | One knock | A knock each |
| --- | --- | --- |
| Has stolen one device | 0 | 4 |
| Has, and makes up other ids | 0 | 4 |
| Has overheard the four | 0 | 0 |

So it stops a thief, and not one who listens at the devices' address. It also gives every listener an id by which to follow each device from network to network, in every fleet, to protect the few under attack. It was not kept.
Knocks that serve once and cannot be linked would do both. Servers would have to hand them out ahead and remember the spent ones. That is possible, and was not tried.

**A server's key reads and writes the whole store, and cannot be revoked alone.** Not tried, and not impossible: the gate could limit each role's records, and the ledger could list revoked certificates. A split server's key would still get the text of the devices that are sent to it.

**Under ε an example can be trained twice.** A file that returns to a wiped disk and a new file look the same, as above (bug 450). Parking both would park every later night. Losses are no longer sent (bug 1287).
A step that a failover loses has changed the live weights, on which other devices have made passes. Its examples must then be trained again, and so be seen twice, or never, and so be lost. That is an argument: the first was chosen, and no version holds them twice. Sending sums in 32 bits would end the rounding, at twice the traffic between machines, and was not tried.

**What a revoked device taught stays.** Bug 10 has the trial, and shows that no design can take its passes out and keep the others'.

**Monitor ports and the dashboard are plain HTTP.** Not tried. TLS would mend it, but every scraper that follows the manual of 0.2.0 would stop. A token on a command line is now overwritten (bug 1288). A fast store clock that expires tokens early [has no fix](known-faults.md).

**`privacy.replace` misses names, addresses, parts of numbers, and digits straight after a letter.** No built-in rule can have them, by argument. "Ann Street" is a customer or a stop that the answer needs, "0134" the end of a phone number or a bay, and `KF1234567` a parcel or initials and a number.
Each pair is the same text, and to replace both is bug 1077 for every label and place. The application knows its customers, and gives a function.
