# Contradictions in the documents

## Release 0.3.0

A model that listed the project's promises found 23 places where two texts disagreed. Where the system broke the stronger text, that became a bug.

| | Subject | Outcome |
|---|---|---|
| D1 | Takeover beside other work | P4 stands: K83, K84. |
| D2 | When the simulator checks P4 | P4 stands. docs/simulation.md says which faults the check excuses. |
| D3 | A majority serves | Only once its members have finished the restart protocol. A survivor cannot prove that its disk is current, so no safe fix is known; the guarantee now says so. |
| D4 | Starting a dead node empty | K10. |
| D5 | An accepted update that counts for nothing | Left as it is, and an exception to P1. It needs a run of 0.2.0 that was stopped while it deferred an update with a root mean square over 1,000, which would destroy the model. Logs of 0.3.0 replay that rule. |
| D6 | Which stores hold an update | Any two on different servers, or one if the cluster has only one server with a store. P1's text was outdated. |
| D7 | A restore is detected | By each member that ran after the copy. A consistent copy does not show its age. |
| D8 | The progress timeout | One for an idle trainer, two while it waits for the service. All three texts now say that. |
| D9 | No key service | The member keeps its lease, and trains what it has tagged. |
| D10, D20 | The key quota counts repeats | K165. |
| D11, D12 | Linking tags by order | K72. Tags can still be linked by their set of members, as docs/security.md says. |
| D13 | A member's guesses | One quota per key node. |
| D14 | P7's scope | It includes the gateway. |
| D15 | The first batch of a mass join | The README gives the smaller servers' figures too. |
| D16 | An outage expires nobody | K85. |
| D17 | The effect of one server's failure | The runbook links the measured stalls. The queue of 122 s is still only suspected to be gone. |
| D18 | BatchNorm's statistics and skipped steps | K177. |
| D19 | A repeat's verdict | K107. |
| D21 | Unbounded waits | Attempts are bounded; retrying an unavailable service is not. After `stop()` the client waits only to save finished work (K112). |
| D22 | The exit code of `status` | 0 while the cluster serves, also with a lost old version. |
| D23 | Docstrings of `Task` | Corrected to the guide. |

Three bounds grew with fixes. A cut-off store refuses uploads within 4 s instead of 2 (K81). A chunk on a slow link waits up to 9 s longer for a silent gateway (K111), and a member whose event loop lags up to 3 s longer (K187).

## Release 0.5.0

A model listed these, and another compared each with the code of 0.6.0.

| Subject | Outcome |
|---|---|
| P1, P2, P4 and "done means trained" against K3, K83, K268 and K300 | The promises stand, and the guarantees name those bugs. K3 and K268 are no longer called "not covered". |
| A client of 0.4.0 after a lift | It saves "done", which no server can correct ([K473](k473-lift-and-earlier-clients.md)). |
| Refused outliers and a spent key quota against P3 | Both raise an error in the client, and leave the records to be trained. |
| An old disk repairs itself | Not one from a copy that has served. With one such server of three, in one run on real processes, the other two served correct answers, and it stayed empty with `has two histories` for the 40 s that were observed. |
| Duplicated messages | [K336](k336-duplicated-forwarded-claim.md) is fixed. |
| Two or three receipt stores | Three with five ledger voters. The runbook and the architecture now say so. |
| The handover at SIGTERM | 1 s. Raft would wait 2 s, but the process ends that wait. |
| An index of 4.3 or 6.5 TB | The first counts a third of the records as duplicates, and the second none. |
| `[settings.gateway]` | A gateway reads only `gateway.toml`. |
| The next run compared only counts | [K457](k457-wait-ends-at-count.md) is fixed. |
| Skipped updates against P1 | Only the operator skips one, and only after all of its copies are lost. |
| A key node of 0.4.0 after the finalization | It does get revocations. |
| The protocol referred to source files | It now defines the `x25519` key and both checks. A separate implementation of that key, with Python's integers and libsodium, matched for 200 texts. |
| An older version needs a permit | Not within 10 minutes of a request that got it as the newest. |
