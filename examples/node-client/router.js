// Sends a request to the right process, and repeats it until its outcome is known.

import { setTimeout as sleep } from "node:timers/promises";
import { CallError, Connection } from "./connection.js";

const CALL_TIMEOUT_SECONDS = 5;
const RETRY_DELAY_SECONDS = 0.1;
const RETRY_TIMEOUT_SECONDS = 120;
const RETRYABLE_CODES = new Set(["not_leader", "refused", "outcome_unknown"]);

export class Router {
  #tlsCredentials;
  #connections = new Map();
  #leaders = new Map();
  #isClosed = false;

  constructor(credentials) {
    this.#tlsCredentials = credentials.tls;
    this.topology = credentials.topology;
  }

  listProcesses(role) {
    const { processes } = this.topology;
    return Object.keys(processes).filter((name) => processes[name].role === role);
  }

  /** Make one attempt. */
  async callProcess(name, request) {
    if (this.#isClosed) throw new Error(`${request.type} was sent after close()`);
    if (this.#connections.get(name)?.isClosed ?? true) {
      this.#connections.set(name, new Connection(this.topology.processes[name], this.#tlsCredentials));
    }
    const timeoutSeconds = CALL_TIMEOUT_SECONDS + (request.wait_seconds ?? 0);
    return this.#connections.get(name).sendRequest(request, timeoutSeconds);
  }

  callGroup(group, request) {
    return this.#callAnyProcess(group, () => this.topology.replicas[group], request);
  }

  callRole(role, request) {
    return this.#callAnyProcess(role, () => this.listProcesses(role), request);
  }

  /** Adopt the newest topology that any reachable process reports. */
  async refreshTopology() {
    const names = Object.keys(this.topology.processes);
    const results = await Promise.allSettled(names.map((name) => this.callProcess(name, { type: "GetTopology" })));
    for (const { value } of results) {
      if (value?.version > this.topology.version) this.topology = value;
    }
  }

  close() {
    this.#isClosed = true;
    for (const connection of this.#connections.values()) connection.close("the client is closing");
  }

  #callAnyProcess(key, listCandidates, request) {
    return this.retryCall(async (attempt) => {
      const candidates = listCandidates();
      const leader = this.#leaders.get(key);
      const name = leader in this.topology.processes ? leader : candidates[attempt % candidates.length];
      try {
        const response = await this.callProcess(name, request);
        this.#leaders.set(key, name);
        return response;
      } catch (error) {
        this.#leaders.set(key, error.leader);
        throw error;
      }
    });
  }

  /** Repeat `attemptCall(attempt)` while it fails with a retryable code or one of `extraCodes`. */
  async retryCall(attemptCall, extraCodes = []) {
    const deadline = performance.now() + RETRY_TIMEOUT_SECONDS * 1000;
    for (let attempt = 0; ; attempt++) {
      try {
        return await attemptCall(attempt);
      } catch (error) {
        const isRetryable =
          error instanceof CallError && (RETRYABLE_CODES.has(error.code) || extraCodes.includes(error.code));
        if (!isRetryable || performance.now() > deadline) throw error;
        await sleep((error.retryAfterSeconds ?? RETRY_DELAY_SECONDS) * 1000);
        // Repeated failures may mean that the group has moved to other processes.
        if (attempt % 20 === 19) await this.refreshTopology();
      }
    }
  }
}
