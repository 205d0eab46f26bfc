# A quota that the key's operator can enforce

**Problem.** The quota bounds how many guessed texts the registry's operator can test. But that operator admits the members: 20 new ones got 20 quotas. The docs said that
the key's operator sees them, and none appeared in its logs or metrics. And `init --previous-run` kept the key but reset every count.

| Need | Chosen | Not chosen |
|---|---|---|
| See the members | Names in the quota file, `bodega key usage`, and a log line at a member's first evaluation | A metric per member: 4,000 series, and the endpoints promise to carry only counts. A request to the service: the key's operator has no certificate that may send one. |
| Bound them | `max_total_evaluations` | A default for it: only the operator knows the collective's size. A list of allowed members: the registry's operator chooses the names. |
| Keep the counts | `init` copies them on one host. Elsewhere the new node refuses to start until they are imported. | A file beside the key: the key file may be offline, and `init --tag-key` never shows it to the node. An optional import: forgetting it would reset the counts silently. |

The registry's operator writes the new node's directory, and could leave the refusal out. `bodega key usage` then shows a total of zero.

The file held only upper bounds, up to 524,288 above each count, which is useless as a report. The service now writes the exact count of a member that has been idle for 30 to 60 s,
and of all members at a clean stop. It lowers the bound in memory before that write, so a charge during the write reserves again. A test reads the file after every charge.
