# K94: The client deadlocked with many blocking tasks, or in a submission's callback

Found by a model testing the client.

**Symptom.** 36 clients with trainers in `asyncio.to_thread` trained nothing. A callback of `submit_in_background` that called the client hung it.

**Cause.** The trainers filled the default executor, and waited for reads that needed it. The callback ran on the event loop's thread, and waited for that loop.

**Fix.** `create_blocking_task` moves the blocking calls of all clients of its loop to a private executor. A blocking call on the thread of the loop raises `InputError`.

**Test.** tests/client/test_blocking_calls.py.

**Cost.** A second thread pool per event loop that has blocking tasks.

A connection through a proxy still resolves the proxy's name in its library, which may use the default executor.
