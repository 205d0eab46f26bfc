# K208: The Node.js example retried a foreign certificate for ever

It was suspected from the code. With the cluster's authority but another authority's certificate in its credentials, the example was still running after 150 s.

**Cause.** Under TLS 1.3 a server's refusal of the certificate reaches the client as a lost connection, which is retryable.

**Fix.** The example checks its certificate's issuer before it connects, as the Python client does.

**Test.** `test_node_client_refuses_a_certificate_of_another_authority`. **Cost.** One signature check per connection.
