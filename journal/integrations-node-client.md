# Proving the protocol page with a Node.js client

The client in `examples/node-client/` was written from `docs/protocol.md` and one generated credentials file, before any of the Python client was read.
Its first run tagged, claimed and submitted 500 records in 2.1 s, and `bodega overlap` then reported all 500 as done. So `@noble/curves` and
the Python side agree on RFC 9497, and the page had no wrong statement on that path.

It did leave these to guesswork, and now states them:

| Gap | Risk |
|---|---|
| The MessagePack type of each field, and the shape of `blob_receipts` | `test_tag` and `digest` are base64 or hex elsewhere, but `bin` on the wire. |
| `format_version`, `retiring_stores` and the form of `address` in the credentials | A client would accept a newer file. |
| When `WatchClaims` returns, and what `wake_on_done` does | A client that waits on contested records polls slowly. |
| What to do without the manifest's Unicode table | Node.js 20.20 has Unicode 17, and runs pin 18. |

The last one is the only gap that could train a record twice. NFC is stable for assigned characters, so an older table is right for any text that it
fully knows. The client refuses other texts. With a newer table it cannot tell which characters the run's table lacks, so it refuses to run.
Bundling the table would lift both limits, but is more than an example needs.
