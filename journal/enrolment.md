# Enrolment, and credentials that outlive a run

The operator created and mailed 4,000 private keys, and again for every epoch. A member should create its own key, but it reaches
only a gateway and a key service, and the authority's key is on no server.

| Who signs | Why not |
|---|---|
| The operator, in a later `approve` command | Enrolment is no longer one command. |
| A service at the operator | It is another address for members, with the root key online. |
| One intermediate authority on the ledger's nodes | One compromised node could create any number of members, and so get unlimited guesses from the key service. |
| The member, with an issuer's key in its token | Single use would need every gateway and key service to know 4,000 key fingerprints. |
| **The ledger, with one issuer per token** | Chosen. |

The issuer's key derives from the receipt key and the token's secret, so neither party can sign alone, and the operator uploads nothing:
tokens can be issued while the cluster is down. The ledger commits the first public key per member, which makes a token single-use and a
retry harmless.

Two traps:

- X.509 name constraints match a *prefix* of the subject, and `get_peer` took the last attribute of each kind. An issuer could have appended
  `OU=operator`. The first attribute now counts, and a test presents such a certificate.
- A second run shares the authority and the addresses. A node of the first run that was left running would then have joined the new Raft
  groups, with the longer log. The DNS names of a later run's nodes therefore end in its run id.

A token holds the authority's certificate and the tag public key themselves, not hashes. That avoids an unauthenticated first connection,
and costs length: a token has about 2,300 characters. Issuing 4,000 takes 4.4 s, and enrolling 0.6 to 0.7 s, on a shared machine.

`bodega refresh` is explicit. A client that switched runs by itself would begin to train another model without its owner's knowledge.

Authorities of 4c48f5f have a path length of 0, so those clusters keep using `member add`.
