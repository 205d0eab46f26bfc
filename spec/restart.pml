/* The restart protocol of src/bodega/raft/consensus/recovery.py.
 *
 * Replica 0 collects a quorum for one fact, and counts itself. The fact is either a vote for it
 * in one term, or an entry that it replicates as leader. Requests and responses stay in
 * the network for ever, so each may be lost, delayed or delivered again. Up to RESTARTS times a replica
 * restarts, perhaps with a disk that lacks the fact; a minority at a time has lost data. A recovering
 * replica takes the fact from its poll answers: it copies the entry, or treats the term as voted in.
 *
 * With MARKS, a restart may keep the high-water mark of mark.py, and a replica may move between two
 * machines, each with its own disk and mark. A move counts as lost data. Polls are answered at once, which
 * is the assumption that no poll or answer from a machine arrives after the polls of its replacement.
 *
 * The voters are fixed. Disks from before a change of voters, and so the markers of branches.py and the
 * witnesses, are not modelled; tests/raft/fork_simulator.py and simulator.py exercise those.
 *
 * Safety: once replica 0 has counted a quorum, no majority of operational replicas lacks the fact. Such
 * a majority could elect a leader without the entry, or a second leader in the same term.
 *
 * Each of these variants fails:
 *   NAIVE            a restarted replica trusts its disk
 *   PLAIN_MAJORITY   it counts itself toward the majority that it polls
 *   NO_FENCE         responses from before a restart are counted (needs N=5)
 *   TRUST_RECOVERING answers of recovering peers count like any other (needs N=5)
 *   LATE_MARK        the mark advances after the response (needs MARKS, like the next two)
 *   UNCHECKED_MARK   any mark is a proof, whatever the disk holds
 *   NO_LINEAGE       a proof needs no confirmation
 */

#ifndef N
#define N 3
#endif
#ifndef RESTARTS
#define RESTARTS 2
#endif
#define me (_pid - 1)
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

#ifdef MARKS
/* Index i is replica i's machine, and N + i is its other one. */
typedef Machine {
    bit has_mark, is_fact_marked, is_fact_stored;
    /* The peers for which the mark lists: the lineage on their machine, the lineage on their other
     * machine, and the nonce of their running recovery. */
    byte current, other, nonces
};
Machine machines[2 * N];
byte proofs;        /* Recovering, with a disk that reaches the mark. */
byte confirmed[N];  /* Confirmed the lineage of the current poll. */
hidden byte i, swapped;
#define own machines[me]
#define SWAP(a, b) swapped = a; a = b; b = swapped
#define SWAP_MACHINES(field) SWAP(machines[me].field, machines[N + me].field)
#endif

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
#ifdef MARKS
    machines[peer].current = machines[peer].current & (proofs | ~BIT(me));
    machines[peer].other = machines[peer].other & ~BIT(me);
    machines[peer].nonces = machines[peer].nonces | BIT(me);
    confirmed[me] = confirmed[me] & ~BIT(peer) | (HAS(machines[peer].current, me) << peer);
    own.current = own.current | (BIT(peer) & ~recovering);
    own.other = own.other & ~(BIT(peer) & ~recovering);
#endif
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

inline finish_recovery() {
#ifdef MARKS
    own.has_mark = 1; own.is_fact_marked = HAS(holders, me);
    proofs = proofs & ~BIT(me); confirmed[me] = 0;
    for (i : 0 .. 2 * N - 1) { machines[i].nonces = machines[i].nonces & ~BIT(me) }
#endif
    recovering = recovering & ~BIT(me);
    lost = lost & ~BIT(me);
    heard[me] = 0; trusted[me] = 0; informed = informed & ~BIT(me);
    check_safety()
}

#ifdef MARKS
#define UNTRUSTED_COUNT COUNT(confirmed[me] & ~trusted[me])
#define OUTDATED_COUNT (UNTRUSTED_COUNT < MAJORITY - 2 -> UNTRUSTED_COUNT : MAJORITY - 2)
#if defined(NO_LINEAGE)
#define IS_CONFIRMED true
#else
#define IS_CONFIRMED (COUNT(confirmed[me]) - OUTDATED_COUNT > N - 1 - MAJORITY)
#endif

inline move_replica() {
    own.is_fact_stored = HAS(holders, me);
    SWAP_MACHINES(has_mark); SWAP_MACHINES(is_fact_marked); SWAP_MACHINES(is_fact_stored);
    SWAP_MACHINES(current); SWAP_MACHINES(other); SWAP_MACHINES(nonces);
    holders = holders & ~BIT(me) | (own.is_fact_stored << me);
    own.is_fact_stored = 0;
    for (i : 0 .. 2 * N - 1) {
        swapped = (machines[i].current ^ machines[i].other) & BIT(me);
        machines[i].current = machines[i].current ^ swapped;
        machines[i].other = machines[i].other ^ swapped
    }
}

#define CAN_ASK(peer) (peer < N && peer != me && !HAS(recovering, me) && !HAS(recovering, peer))

/* A LineageRequest and its answer. */
inline learn_lineage(peer) {
    own.current = own.current | BIT(peer);
    own.other = own.other & ~BIT(peer)
}

inline check_mark() {
    confirmed[me] = 0;
    for (i : 0 .. 2 * N - 1) { machines[i].nonces = machines[i].nonces & ~BIT(me) }
#ifdef UNCHECKED_MARK
    proofs = proofs & ~BIT(me) | (own.has_mark << me)
#else
    proofs = proofs & ~BIT(me) | ((own.has_mark && HAS(holders, me) >= own.is_fact_marked) << me)
#endif
}
#endif

proctype replica() {
end:
    do
    /* Take the fact from a request and respond. A recovering replica's response does not count. */
    :: d_step {
        me != 0 && !HAS(recovering, me) ->
        holders = holders | BIT(me);
#if defined(MARKS) && !defined(LATE_MARK)
        own.is_fact_marked = 1;
#endif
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
#ifdef MARKS
        :: COUNT(lost | BIT(me)) < MAJORITY -> lost = lost | BIT(me); d_step { move_replica(); skip }
#endif
        :: true
        fi;
#ifdef MARKS
        if  /* A reboot. */
        :: own.has_mark = 0; own.is_fact_marked = 0; own.current = 0; own.other = 0; own.nonces = 0
        :: true
        fi;
        d_step { check_mark() };
#endif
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
#ifdef MARKS
        for (i : 0 .. 2 * N - 1) {  /* The nonce becomes the lineage. */
            machines[i].current = machines[i].current & ~BIT(me) | machines[i].nonces & BIT(me)
        }
#endif
        finish_recovery()
    }
#ifdef MARKS
    :: d_step { HAS(proofs, me) && IS_CONFIRMED -> finish_recovery() }
    :: d_step { CAN_ASK(0) -> learn_lineage(0) }
    :: d_step { CAN_ASK(1) -> learn_lineage(1) }
    :: d_step { CAN_ASK(2) -> learn_lineage(2) }
    :: d_step { CAN_ASK(3) -> learn_lineage(3) }
    :: d_step { CAN_ASK(4) -> learn_lineage(4) }
#endif
#ifdef LATE_MARK
    :: d_step { !HAS(recovering, me) -> own.is_fact_marked = HAS(holders, me) }
#endif
    od
}

init {
    byte index;
    atomic {
        for (index : 0 .. N - 1) {
#ifdef MARKS
            machines[index].has_mark = 1; machines[index].is_fact_marked = (index == 0);
            machines[index].current = ALL & ~BIT(index);
#endif
            run replica()
        }
    }
}
