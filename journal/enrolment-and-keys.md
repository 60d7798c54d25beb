# Who holds which key, and how a device gets in

**The problem.** At first every server loaded the whole authority and issued its own certificate. That suits an emulator.
On real machines it means that whoever breaks into one split server can be the operator, for ever.

**What each role gets now.** Its own key; the seal key, unless it is a store node; and on coordinators the devices'
authority, since a depot's devices join when no operator is there. The servers' authority never leaves the operator. This
is less than it sounds: the store does not tell one server's certificate from another's, so any server can still write
any record. Doing better needs each record signed by its role. That was not built, and the threat model says so.

**Revoking.** Three ways were weighed on paper; only the last was built.

| | Cost |
| --- | --- |
| Revocation lists in TLS | gRPC for Python has no setting for them. |
| The ledger holds each device's key, and every call is checked against it | Split servers do not read the ledger, and every handler would need the caller's key as well as its name. |
| **A revoked name is never used again** | One flag, checked where tickets are made and updates saved. |

The price: a device that has lost its disk must keep its name, or its examples would be counted twice, so a token that
names it gives that name a second key and the first stays valid. A disk in other hands calls for a new name.

Two holes appeared only when the runbook was written. A stolen device holds its depot's token, and could wipe its key and
join again under a new name: so revoking a device withdraws that token. And a backup from before the revocation would let
it back in: so the names are also kept beside the authority, and the record that ends a restore revokes them again.

**A stolen server.** A revoked name does not carry over to servers. The store would have to check it, devices would have to
learn of it over links that the thief can pose on, and the thief has the shared seal key anyway. The runbook used to say
"begin a new cluster", which lost every adapter and trained every example again. `fleettune rekey` replaces all keys in
place, and a restore does the rest: it withdraws the tokens and voids the legs. A depot's device keeps its key, and so its
name. The cost that remains is a new token on every device. A test walks through the runbook's steps and tries the old keys.

**Tokens.** A token carries the servers' whole authority certificate, which makes it about 740 characters. A fingerprint
would make it short, but gRPC for Python cannot pin one, and trusting the first answer would hand the secret to whoever
intercepts it. A depot's device is named by its key's hash, so it cannot choose a name, and a repeat after a lost reply
uses up nothing. The count of uses is a ledger rule: of ten devices that raced for three places, three got in.

The joining port answers from memory until a token is good. Elsewhere a coordinator that may be lagging writes a tick to
catch up; here that would let a stranger fill the ledger, so the device asks the other coordinators instead.

**Layers.** The plan decides how many layers a device needs, and the plan came with the ticket, so a download would
have held a seat idle for minutes. Fetching all that its memory allows beforehand would send half the model to devices too
slow to use it. So a device begins with one layer, and once a leg has measured it, a check-in may answer "fetch this many
first" in place of a seat. The parts are ranges of the model's own files, and their hashes together are the model's
identity, which the first server writes into the ledger and every other must match.
