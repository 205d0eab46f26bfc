/* Claim, accept, expire and takeover: one ledger and two shards, each holding one tag.
 *
 * Raft is abstracted: a group is one linearizable object. Shards learn the ledger's events late and
 * independently. Any session may expire at any moment, without its client noticing, so the model
 * covers pauses and wrong clocks. The last session stands for a live client and never expires.
 *
 * Safety (assertions): a tag is in at most one accepted update; it is done only after acceptance;
 * no two unexpired sessions hold it. Liveness (end states): the live client settles every tag.
 *
 * Define one of these to plant a bug:
 *   SKIP_FENCE        the ledger accepts from an expired session
 *   SKIP_OVERLAP      the ledger accepts an offset twice
 *   REORDER_EVENTS    a shard may apply an expiry before an earlier acceptance
 *   GRANT_EXPIRED     a shard grants to a session whose expiry it has applied
 */

#define SESSIONS 3
#define TAGS 2
#define LIVE (SESSIONS - 1)
#define NOBODY 255

mtype = { ACCEPTED, EXPIRED };

/* The ledger. Tag sets are bit masks. */
bool expired[SESSIONS];
byte accepted_tags[SESSIONS];
byte accept_count[TAGS];
chan feed[TAGS] = [2 * SESSIONS] of { mtype, byte };

/* The shards. */
byte holder[TAGS] = NOBODY;
bool done[TAGS];
byte known_expired[TAGS]; /* Bit mask of sessions. */

/* The clients: the tags for which each has a receipt. */
byte receipts[SESSIONS];

#define HAS(mask, bit) ((mask) & (1 << (bit)))

#ifdef GRANT_EXPIRED
#define MAY_GRANT(session, tag) true
#else
#define MAY_GRANT(session, tag) !HAS(known_expired[tag], session)
#endif

#ifdef SKIP_FENCE
#define IS_FENCED(session) false
#else
#define IS_FENCED(session) expired[session]
#endif

#ifdef SKIP_OVERLAP
#define OVERLAPS(session, tags) false
#else
#define OVERLAPS(session, tags) (accepted_tags[session] & (tags))
#endif

inline claim_tag(tag) {
    atomic {
        holder[tag] == NOBODY && !done[tag] && MAY_GRANT(session, tag) ->
        for (index : 0 .. SESSIONS - 1) {
            assert(!HAS(receipts[index], tag) || expired[index])
        }
        index = 0;
        holder[tag] = session;
        receipts[session] = receipts[session] | (1 << tag)
    }
}

/* The client may submit any subset of its receipts, again and again, whatever has happened since. */
inline accept_update(tags) {
    atomic {
        (receipts[session] & tags) == tags && !IS_FENCED(session) && !OVERLAPS(session, tags) ->
        accepted_tags[session] = accepted_tags[session] | tags;
        for (index : 0 .. TAGS - 1) {
            if
            :: HAS(tags, index) ->
                accept_count[index]++;
                assert(accept_count[index] == 1);
                feed[index] ! ACCEPTED, session
            :: else
            fi
        }
        index = 0
    }
}

proctype client(byte session) {
    byte index;
    do
    :: claim_tag(0)
    :: claim_tag(1)
    :: accept_update(1)
    :: accept_update(2)
    :: accept_update(3)
    :: atomic {
        session != LIVE && !expired[session] ->
        expired[session] = true;
        feed[0] ! EXPIRED, session;
        feed[1] ! EXPIRED, session
    }
    :: done[0] && done[1] -> break
    od
}

proctype shard(byte tag) {
    byte session;
end:
    do
    :: atomic {
        feed[tag] ? ACCEPTED, session ->
        assert(holder[tag] == session && accept_count[tag] == 1);
        done[tag] = true;
        holder[tag] = NOBODY;
        session = 0
    }
    :: atomic {
#ifdef REORDER_EVENTS
        feed[tag] ?? EXPIRED, session ->
#else
        feed[tag] ? EXPIRED, session ->
#endif
        known_expired[tag] = known_expired[tag] | (1 << session);
        holder[tag] = (holder[tag] == session -> NOBODY : holder[tag]);
        session = 0
    }
    od
}

init {
    byte index;
    atomic {
        for (index : 0 .. TAGS - 1) { run shard(index) }
        for (index : 0 .. SESSIONS - 1) { run client(index) }
    }
}
