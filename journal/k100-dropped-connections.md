# K100: A silently dropped connection went unnoticed

A model testing the network found two faults. During a download at 1 Mbit/s, a dropped main connection delayed a takeover by 80 s. And behind a middlebox that drops idle connections, half of the members lost a 20 s lease in a blocking step.

**Cause.** Bytes on the bulk connection counted as a sign of life of the main one, and extended the timeouts of its calls without a bound. The search for another gateway pinged only the standbys, which had been dropped too.

**Fix.** Each connection is judged by its own bytes. A transfer on another connection extends a timeout to 14 s at most. When a search finds no gateway, it replaces the silent connection if that has delivered nothing for 14 s,
idle time included. Reconnecting after every failed search was rejected, since thousands of members would then add handshakes to an overload.

**Tests.** `test_slow_download_does_not_hide_a_dropped_main_connection` and `test_call_is_answered_soon_after_all_idle_connections_were_dropped`.

**Cost.** One needless handshake if all gateways take over 2 s to answer a member that was idle.
