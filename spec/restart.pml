/* The restart protocol of src/bodega/raft/consensus/recovery.py.
 *
 * Replica 0 collects a quorum for one fact, and counts itself. The fact is either a vote for it
 * in one term, or an entry that it replicates as leader. Requests and responses stay in
 * the network for ever, so each may be lost, delayed or delivered again. Up to RESTARTS times a replica
 * restarts, perhaps with a disk that lacks the fact; a minority at a time has lost data. A recovering
 * replica takes the fact from its poll answers: it copies the entry, or treats the term as voted in.
 *
 * Safety: once replica 0 has counted a quorum, no majority of operational replicas lacks the fact. Such
 * a majority could elect a leader without the entry, or a second leader in the same term.
 *
 * Each of these variants fails:
 *   NAIVE            a restarted replica trusts its disk
 *   PLAIN_MAJORITY   it counts itself toward the majority that it polls
 *   NO_FENCE         responses from before a restart are counted (needs N=5)
 *   TRUST_RECOVERING answers of recovering peers count like any other (needs N=5)
 */

#ifndef N
#define N 3
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#define me _pid
#define MAJORITY (N / 2 + 1)
#define ALL ((1 << N) - 1)
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* Sets of replicas. */
byte holders = 1;  /* Have the fact. */
byte recovering;
byte lost;         /* Restarted with an old disk, and still recovering. */
byte heard[N];     /* Answered the current poll. */
byte trusted[N];   /* Answered it while operational. */
byte informed;     /* Got an answer that has the fact. */

/* Tokens and epochs are compared only for equality, so they are modelled by what is still equal. */
byte changed;      /* The token differs from the one that replica 0 last saw. */
byte responses;    /* A response with the current epoch and the token last seen is in the network. */

bool is_collecting = true;  /* Replica 0 has neither restarted nor counted a quorum. */
bool is_decided;
byte restart_count;

inline start_epoch() {
#ifndef NO_FENCE
    responses = 0
#else
    skip
#endif
}

/* The worst case is that responses arrive as soon as they form a quorum. */
inline check_safety() {
    is_decided = is_decided || (is_collecting && COUNT(responses) + 1 >= MAJORITY);
    is_collecting = is_collecting && !is_decided;
    if
    :: !is_collecting -> changed = 0; responses = 0
    :: else
    fi;
    assert(!is_decided || COUNT(ALL & ~holders & ~recovering) < MAJORITY)
}

inline answer_poll(peer) {
    heard[me] = heard[me] | BIT(peer);
    trusted[me] = trusted[me] | (BIT(peer) & ~recovering);
    informed = informed | (HAS(holders, peer) << me);
    changed = changed | (is_collecting << peer);
    if
    :: peer == 0 -> start_epoch()
    :: else
    fi
}

#if defined(NAIVE)
#define IS_COVERED true
#elif defined(PLAIN_MAJORITY)
#define IS_COVERED (COUNT(trusted[me]) + 1 >= MAJORITY)
#elif defined(TRUST_RECOVERING)
#define IS_COVERED (COUNT(heard[me]) >= MAJORITY)
#else
#define IS_COVERED (COUNT(trusted[me]) >= MAJORITY || COUNT(heard[me]) == N - 1)
#endif
#define CAN_POLL(peer) (peer < N && peer != me && HAS(recovering, me) && !HAS(trusted[me], peer))

active [N] proctype replica() {
end:
    do
    /* Take the fact from a request and respond. A recovering replica's response does not count. */
    :: d_step {
        me != 0 && !HAS(recovering, me) ->
        holders = holders | BIT(me);
#ifdef NO_FENCE
        responses = responses | BIT(me);
#else
        responses = responses | (BIT(me) & ~changed);
#endif
        check_safety()
    }
    /* Replica 0 receives a response with a changed token. */
    :: d_step { me != 0 && HAS(changed, me) -> changed = changed & ~BIT(me); start_epoch() }
    /* Restart. Replicas other than 0 are symmetric, so they restart in order of their number. */
    :: atomic {
        restart_count < RESTARTS && me <= restart_count + 1 ->
        restart_count++;
        if
        :: COUNT(lost | BIT(me)) < MAJORITY -> lost = lost | BIT(me); holders = holders & ~BIT(me)
        :: true
        fi;
        recovering = recovering | BIT(me);
        changed = changed | BIT(me);
        heard[me] = 0; trusted[me] = 0; informed = informed & ~BIT(me);
        is_collecting = is_collecting && me != 0;
        check_safety()
    }
    :: d_step { CAN_POLL(0) -> answer_poll(0) }
    :: d_step { CAN_POLL(1) -> answer_poll(1) }
    :: d_step { CAN_POLL(2) -> answer_poll(2) }
    :: d_step { CAN_POLL(3) -> answer_poll(3) }
    :: d_step { CAN_POLL(4) -> answer_poll(4) }
    :: d_step {
        HAS(recovering, me) && IS_COVERED ->
        holders = holders | (informed & BIT(me));
        recovering = recovering & ~BIT(me);
        lost = lost & ~BIT(me);
        heard[me] = 0; trusted[me] = 0; informed = informed & ~BIT(me);
        check_safety()
    }
    od
}
