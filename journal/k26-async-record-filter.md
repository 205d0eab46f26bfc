# K26: an `async` record filter kept every record

A model testing the client passed an `async def` filter, as the error message of `bodega train` suggested. All 1,000 records that it rejects were trained.

**Cause.** The client took the truth value of the coroutine.

**Fix.** A result that is an awaitable, a future or an iterator is an `InputError`, before any record is registered. Checking the result also covers a lambda or a
partial around a coroutine function, which a check of the function would miss. The message no longer suggests `AsyncClient`.

**Tests.** `test_filter_with_a_deferred_result_is_refused`, and `test_filter_may_return_any_computed_value` for correct use. **Cost.** A type check per record.
