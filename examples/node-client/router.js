// Sends a request to a gateway or a key service, and repeats it until its outcome is known.

import { randomInt, X509Certificate } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { encode } from "@msgpack/msgpack";
import { CallError, Connection } from "./connection.js";

const CALL_TIMEOUT_SECONDS = 5;
const MAX_UNCREDITED_BYTES = 65536;
const RETRY_DELAY_SECONDS = 0.1;
const AUTHENTICATION_TIMEOUT_SECONDS = 120;
const WARNING_INTERVAL_SECONDS = 20;
const RETRYABLE_CODES = new Set(["not_leader", "refused", "outcome_unknown", "unreachable", "untrusted_server"]);

function parseCertificates(pem) {
  return pem.split(/(?=-----BEGIN )/).filter((text) => text.trim()).map((text) => new X509Certificate(text));
}

/** Under TLS 1.3, a server's refusal of the certificate looks like a lost connection, which is retried. */
function checkCertificate({ certificate, ca_certificate }) {
  const chain = parseCertificates(certificate);
  if (Date.now() > Date.parse(chain[0].validTo)) {
    throw new Error("the credentials' certificate has expired; ask the operator for new credentials");
  }
  if (ca_certificate && !parseCertificates(ca_certificate).some(({ publicKey }) => chain.at(-1).verify(publicKey))) {
    throw new Error("the credentials' certificate was not issued by their cluster's authority");
  }
}

export class Router {
  #tlsCredentials;
  #runId;
  #connections = new Map();
  #gatewayIndex = randomInt(2 ** 16);
  #isClosed = false;

  constructor(credentials) {
    this.#tlsCredentials = credentials.tls;
    this.#runId = credentials.manifest.run_id;
    this.certificate = credentials.tls.certificate;
    this.topology = credentials.topology;
  }

  listProcesses(role) {
    const { processes } = this.topology;
    return Object.keys(processes).filter((name) => processes[name].role === role);
  }

  /** Make one attempt at a store, through the gateway. */
  callProcess(name, request) {
    return this.#callGatewayOnce(request, name);
  }

  /** The gateway answers, or passes the request to the leader of its `shard` or else of the ledger. */
  callGateway(request) {
    return this.retryCall(() => this.#callGatewayOnce(request));
  }

  callKeyService(request) {
    return this.retryCall((attempt) => {
      const names = this.listProcesses("key-service");
      const process = this.topology.processes[names[attempt % names.length]];
      return this.#sendRequest(process, process.member_address ? "key-service.bodega" : process.node, request);
    });
  }

  async refreshTopology() {
    const [{ value }] = await Promise.allSettled([this.#callGatewayOnce({ type: "GetTopology" })]);
    if (value?.version > this.topology.version) this.topology = value;
  }

  close() {
    this.#isClosed = true;
    for (const connection of this.#connections.values()) connection.close("the client is closing");
  }

  async #callGatewayOnce(request, addressee) {
    // In credentials from before gateways, the stores' addresses are those of the gateways.
    const names = ["gateway", "store"].map((role) => this.listProcesses(role)).find((list) => list.length);
    const index = this.#gatewayIndex;
    try {
      return await this.#sendRequest(this.topology.processes[names[index % names.length]], "gateway.bodega", request, addressee);
    } catch (error) {
      if (["unreachable", "outcome_unknown", "untrusted_server"].includes(error.code)) this.#gatewayIndex = index + 1;
      throw error;
    }
  }

  /** Blobs get a connection of their own, so that they delay no renewal. */
  async #sendRequest(process, serverName, request, addressee) {
    if (this.#isClosed) throw new Error(`${request.type} was sent after close()`);
    const address = process.member_address || process.address;
    const key = `${address} ${Boolean(addressee)}`;
    if (this.#connections.get(key)?.isClosed ?? true) {
      checkCertificate(this.#tlsCredentials);
      this.#connections.set(key, new Connection(address, serverName, this.#tlsCredentials, this.#runId));
    }
    const timeoutSeconds = CALL_TIMEOUT_SECONDS + (request.wait_seconds ?? 0);
    const connection = this.#connections.get(key);
    if (request.type !== "ClaimTags" && (request.data ?? request.tags ?? request.elements)?.length > MAX_UNCREDITED_BYTES) {
      const credit = { type: "RequestCredit", byte_count: encode(request, { useBigInt64: true }).length, shard: request.shard ?? null };
      await connection.sendRequest(credit, timeoutSeconds, addressee);
    }
    return connection.sendRequest(request, timeoutSeconds, addressee);
  }

  /** Repeat `attemptCall(attempt)` while it fails with a retryable code or one of `extraCodes`. */
  async retryCall(attemptCall, extraCodes = []) {
    let warningTime = performance.now();
    let untrustedSince = performance.now(); // If no server is trusted, the credentials are another cluster's.
    for (let attempt = 0; ; attempt++) {
      try {
        return await attemptCall(attempt);
      } catch (error) {
        const isRetryable =
          error instanceof CallError && (RETRYABLE_CODES.has(error.code) || extraCodes.includes(error.code));
        if (error.code !== "untrusted_server") untrustedSince = performance.now();
        if (!isRetryable || performance.now() - untrustedSince > AUTHENTICATION_TIMEOUT_SECONDS * 1000) throw error;
        if (performance.now() - warningTime > WARNING_INTERVAL_SECONDS * 1000) {
          warningTime = performance.now();
          console.error(`still retrying: ${error.message}`);
        }
        await sleep((error.retryAfterSeconds ?? RETRY_DELAY_SECONDS) * 1000);
        // Repeated failures may mean that the gateways or stores have changed.
        if (attempt % 20 === 19) await this.refreshTopology();
      }
    }
  }
}
