# K97: the documented deployment failed with Debian's hosts file, and after `sudo key import-usage`

A model testing long runs found both: servers listened on 127.0.1.1, and a key service exited with `PermissionError`.

**Cause.** A server bound the local resolution of its name. The import created `data/` as root.

**Fix.** A name that resolves to 127.0.1.1, or the machine's own name if it resolves to 127.0.0.1, binds 0.0.0.0. What root's import creates gets the node directory's owner.

**Tests.** `tests/transport/test_resolver.py` and `tests/cluster/test_key_usage.py`. **Cost.** Such a machine listens on all IPv4 interfaces unless `listen_host` has an address.
