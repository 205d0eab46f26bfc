# The key operator approves who may tag

## The problem

A separate key operator was meant to keep the registry's operator from testing guesses. But that operator runs the certificate authority. It admitted itself as a member, found a six-digit number among a million guesses in 33 s,
and named its holder with attestation permits in 16 s. A [quota](key-quota.md) that lets a member tag 50 million records cannot stop a million guesses.

## What is approved

| Option | Result |
|---|---|
| A member's name or number | The authority can certify its own key for any of them. |
| A second authority, of the key operator | Every member would need two certificates, with two renewals and two replacements. |
| The hash of a certificate | Each renewal would need an approval. |
| **The hash of the public key and the member's number** | Chosen. TLS proves the possession of the key, whoever has signed the certificate. |

The number is in the hash because quotas are per number: otherwise one helpful member's key, certified for many numbers, would have many quotas.

`replace-key` needs no new message. A delegated certificate already has [a chain of signatures](operator-credentials.md) from each key to its replacement, so the service accepts any key in that chain, back to the last one
that an operator has bound. Only later keys are covered, never earlier ones. So a member with a file from `member add`, whose key the operator has seen, replaces the key first, and `bodega fingerprint` refuses until then.

## Who writes the node's files

The registry's operator creates each key node's directory, also at a restore and for the next run. So nothing in it can be trusted at first:

- `requires_approval` is set by `key install`, without which the node has no key.
- The approvals have a MAC under the tag key. Deleting the file at the installation would have been simpler, but would lose an import that came first.
- The installation lowers the quota to the default, and a node's counts mark present members only if it had the key already.

## Existing runs

A node of 0.6.0 does not record whether its key was installed or came from `init`, so it cannot start to require approvals by itself; its operator repeats `key install`. It knows the numbers of the members that have tagged, but not their keys.
Approving any key for those numbers would leave the attack open under their names. So the first key that is used is recorded, and listed as not verified. A member with two valid files can then use only one.

The refusal is an ordinary retryable error, so a client of 0.6.0 logs its text and goes on after the approval. Nothing is replicated, so no cluster version is needed.

## Permits

A permit is a MAC and changes no state, so the change log had no entry to attach itself to. The leader now commits an empty merge of the access records, which servers of 0.6.0 can apply, before it answers.
