# K105: `status` hid expiring node certificates

A model testing the operator's tools found it: after `node renew` without `install-certificate`, the cluster was healthy a day before its key node's certificate expired.

**Cause.** `status` read only the operator's certificate.

**Fix.** Each process reports the expiry of the certificate that it has loaded, and `status` names those within 60 days. The same tester's false outage of uploads ended when `status` began to use `is_blob_quorum`.

**Tests.** `tests/cluster/test_diagnosis.py`. **Cost.** Every server process imports `cryptography`.
