// A session: its lease, its claims and its updates.

import { randomInt } from "node:crypto";
import { computeDigest, uploadBlob } from "./blobs.js";
import { CallError } from "./connection.js";

const RELEASE = "node-example";
/** The member features of docs/protocol.md that this client implements. */
const FEATURES = ["rotated-uploads", "sampled-uploads", "difference-downloads", "logged-versions"];
const UNSAMPLED = [1, 0];
const TagState = { won: 1, contested: 2 };
const RENEWALS_PER_LEASE = 5;
const MAX_CLOCK_RATIO = 1.005;
const WAIT_SECONDS = 5;

export class Session {
  #router;
  #id;
  #renewalTimer;
  #progress = 0;
  /** The `performance.now()` value up to which the lease is certain. */
  #leaseDeadline = 0;
  /** Ledger time is at most this plus MAX_CLOCK_RATIO * `performance.now()`. */
  #ledgerOffsetMs = Infinity;
  #isMean;
  #taskCount = 0;
  /** Those that any lease has listed. */
  requiredFeatures = new Set();

  static async open(router, manifest) {
    const testTag = Buffer.from(manifest.tags.test_tag, "base64");
    const request = { type: "OpenSession", test_tag: testTag, opening_id: BigInt(randomInt(1, 2 ** 48)) };
    Object.assign(request, { certificate: router.certificate, features: FEATURES, release: RELEASE });
    const sentAt = performance.now();
    const response = await router.callGateway(request);
    const session = new Session(router, response.session_id, response.lease_seconds, manifest.aggregation === "mean");
    session.#confirmLease(response, sentAt);
    return session;
  }

  constructor(router, id, leaseSeconds, isMean) {
    this.#router = router;
    this.#isMean = isMean;
    this.#id = id;
    // A failed renewal only leaves #leaseDeadline unchanged; checkLease then repeats it and throws its error.
    let renewal = null; // At most one, or they would accumulate during an outage.
    const renewInBackground = () => (renewal ??= this.#renewLease().catch(() => {}).finally(() => (renewal = null)));
    this.#renewalTimer = setInterval(renewInBackground, (leaseSeconds * 1000) / RENEWALS_PER_LEASE);
  }

  /** Call this before each training batch. It throws `session_expired` if the lease is lost. */
  async checkLease() {
    while (performance.now() >= this.#leaseDeadline) await this.#renewLease();
  }

  /** The ledger ends a session that reports no progress for the run's progress timeout. */
  reportProgress() {
    this.#progress++;
  }

  /** Claim records of one shard. Those that are neither won nor contested are done. */
  async claimRecords(shard, records) {
    const tags = Buffer.concat(records.map(({ tag }) => tag));
    const response = await this.#callShard(shard, { type: "ClaimTags", session_id: this.#id, tags });
    const selectRecords = (state) => records.filter((_, index) => response.states[index] === state);
    return {
      shard,
      won: selectRecords(TagState.won),
      contested: selectRecords(TagState.contested),
      done: records.filter((_, index) => ![TagState.won, TagState.contested].includes(response.states[index])),
      // Uint8Array.from copies, which aligns the values. Typed arrays are little-endian on x86-64 and Arm.
      offsets: new Uint32Array(Uint8Array.from(response.offsets).buffer),
      claimIds: new BigUint64Array(Uint8Array.from(response.claim_ids).buffer),
      receipt: response.receipt,
    };
  }

  /** Return when one of `claimIds` has ended, or after WAIT_SECONDS. */
  async waitForClaims(shard, claimIds) {
    const claimIdBytes = new Uint8Array(BigUint64Array.from(new Set(claimIds)).buffer);
    await this.#router.callGateway({
      type: "WatchRecords",
      watcher_id: this.#id,
      claims: [[shard, claimIdBytes]],
      wake_on_done: true,
      freed_positions: new Uint8Array(),
      wait_seconds: WAIT_SECONDS,
    });
  }

  /** Return the id of the task's update. In a `mean` run, the ledger weights updates by the running tasks. */
  async startTask(recordCount) {
    const request = {
      type: "ReportTask",
      session_id: this.#id,
      update_id: `${this.#id}-${++this.#taskCount}`,
      record_count: recordCount,
      task_number: this.#taskCount,
    };
    if (this.#isMean) await this.#router.callGateway(request);
    return request.update_id;
  }

  /** Submit the update of all won records of `claim`, and wait until their tags are done. */
  async submitUpdate(updateId, { shard, offsets, receipt }, baseVersion, encodeUpdate) {
    const ranges = Uint32Array.from([...offsets.toSorted()].flatMap((offset) => [offset, offset + 1]));
    const requestVerdict = (data, sampleFields) =>
      this.#router.retryCall(
        async (attempt) => {
          if (attempt > 0) await this.#router.refreshTopology();
          return this.#router.callGateway({
            type: "AcceptUpdate",
            session_id: this.#id,
            update_id: updateId,
            base_version: baseVersion,
            digest: computeDigest(data),
            blob_receipts: await uploadBlob(this.#router, `update.${this.#id}.${updateId}`, data),
            claims: [{ shard, receipt, ranges: new Uint8Array(ranges.buffer) }],
            features: FEATURES,
            ...sampleFields,
          });
        },
        ["conflict"],
      );
    const sampling = this.requiredFeatures.has("sampled-uploads")
      ? (await this.#router.callGateway({ type: "AssignSampling", record_count: offsets.length })).map(Number)
      : UNSAMPLED;
    const sample = encodeUpdate(sampling);
    const verdict = await requestVerdict(sample, { sample_divisor: sampling[0] }).catch((error) => {
      if (error.code !== "sample_refused") throw error;
      return requestVerdict(encodeUpdate(UNSAMPLED), { sample_digest: computeDigest(sample) });
    });
    if (!verdict.accepted) throw new CallError({ code: verdict.rejection, message: `update ${updateId} was rejected` });
    const request = { type: "WaitUntilSaved", ledger_position: verdict.ledger_position, wait_seconds: WAIT_SECONDS };
    while ((await this.#callShard(shard, request)).ledger_position < verdict.ledger_position);
  }

  async close() {
    clearInterval(this.#renewalTimer);
    await this.#router.callGateway({ type: "CloseSession", session_id: this.#id });
  }

  #callShard(shard, request) {
    return this.#router.callGateway({ ...request, shard });
  }

  async #renewLease() {
    const sentAt = performance.now();
    const request = { type: "RenewSession", session_id: this.#id, progress: this.#progress, release: RELEASE };
    request.send_time_ms = BigInt(Math.ceil(this.#ledgerOffsetMs + MAX_CLOCK_RATIO * sentAt));
    this.#confirmLease(await this.#router.callGateway(request), sentAt);
  }

  #confirmLease(response, sentAt) {
    for (const name of response.required_features ?? []) this.requiredFeatures.add(name);
    this.#ledgerOffsetMs = Math.min(this.#ledgerOffsetMs, Number(response.ledger_time_ms) - MAX_CLOCK_RATIO * sentAt);
    this.#leaseDeadline = Math.max(this.#leaseDeadline, sentAt + response.lease_seconds * 1000);
  }
}
