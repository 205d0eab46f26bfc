// One TLS connection to a server process: framing and concurrent calls.

import tls from "node:tls";
import { decode, encode } from "@msgpack/msgpack";

const HEADER_BYTES = 10;
const PROTOCOL_VERSION = 4;
const FrameKind = { request: 0, response: 1, error: 2, addressedRequest: 4, progress: 6, health: 8 };
// Without this option, integers above 2^53 would lose their low bits.
const CODEC_OPTIONS = { useBigInt64: true };

/** An error frame, `outcome_unknown` for a timeout or a lost connection, or `untrusted_server`. */
export class CallError extends Error {
  constructor({ code, message, retry_after_seconds }) {
    super(`${code}: ${message}`);
    Object.assign(this, { code, retryAfterSeconds: retry_after_seconds });
  }
}

/** How long until the answer is needed (0 is urgent), and until the caller gives up. */
function encodeTimes(slackSeconds, timeoutSeconds) {
  const times = Buffer.alloc(8);
  times.writeUInt32LE(Math.floor(slackSeconds * 1000), 0);
  times.writeUInt32LE(Math.ceil(timeoutSeconds * 1000), 4);
  return times;
}

function encodePrefix(value) {
  const data = encode(value);
  const length = Buffer.alloc(2);
  length.writeUInt16LE(data.length);
  return Buffer.concat([length, data]);
}

export class Connection {
  #socket;
  #input = Buffer.alloc(0);
  #pendingCalls = new Map();
  #lastCallId = 0;

  /** Nothing is sent to a server that does not select `runId` by ALPN. */
  constructor(address, serverName, credentials, runId) {
    const separatorIndex = address.lastIndexOf(":");
    this.#socket = tls.connect({
      host: address.slice(0, separatorIndex).replace(/^\[|\]$/g, ""),
      port: Number(address.slice(separatorIndex + 1)),
      servername: serverName,
      minVersion: "TLSv1.3",
      ca: credentials.ca_certificate,
      cert: credentials.certificate,
      key: credentials.private_key,
      ALPNProtocols: [`bodega-run-${runId}`],
    });
    this.#socket.cork();
    this.#socket.on("secureConnect", () => {
      if (!this.#socket.alpnProtocol) {
        const message = `${address} does not serve run ${runId}; run "bodega refresh"`;
        this.close(message, new CallError({ code: "tag_key_mismatch", message }));
      } else {
        this.#socket.uncork();
      }
    });
    this.#socket.setNoDelay(true);
    this.#socket.on("data", (data) => this.#receiveData(data));
    this.#socket.on("error", (error) => {
      const message = `${address}: ${error.message}`;
      const code = this.#socket.authorizationError ? "untrusted_server" : "outcome_unknown";
      this.close(message, new CallError({ code, message }));
    });
    this.#socket.on("close", () => this.close(`${address} closed the connection`));
  }

  get isClosed() {
    return this.#socket.destroyed;
  }

  /** The timeout restarts whenever data arrives. A gateway passes the request to `addressee`, if given. */
  async sendRequest(request, timeoutSeconds, addressee) {
    const callId = ++this.#lastCallId;
    const prefix = addressee ? [encodePrefix(addressee)] : [];
    const body = Buffer.concat([encodeTimes(0, timeoutSeconds), ...prefix, encode(request, CODEC_OPTIONS)]);
    const header = Buffer.alloc(HEADER_BYTES);
    header.writeUInt32LE(body.length, 0);
    header[4] = PROTOCOL_VERSION;
    header[5] = addressee ? FrameKind.addressedRequest : FrameKind.request;
    header.writeUInt32LE(callId, 6);
    const timer = setTimeout(() => this.close(`${request.type} timed out`), timeoutSeconds * 1000);
    try {
      return await new Promise((resolve, reject) => {
        this.#pendingCalls.set(callId, { resolve, reject, timer });
        this.#socket.write(Buffer.concat([header, body]));
      });
    } finally {
      clearTimeout(timer);
      this.#pendingCalls.delete(callId);
    }
  }

  close(message, error = new CallError({ code: "outcome_unknown", message })) {
    for (const call of this.#pendingCalls.values()) call.reject(error);
    this.#socket.destroy();
  }

  #receiveData(data) {
    for (const call of this.#pendingCalls.values()) call.timer.refresh();
    this.#input = Buffer.concat([this.#input, data]);
    while (this.#input.length >= HEADER_BYTES) {
      const frameBytes = HEADER_BYTES + this.#input.readUInt32LE(0);
      if (this.#input.length < frameBytes) return;
      this.#handleFrame(this.#input.subarray(0, frameBytes));
      this.#input = this.#input.subarray(frameBytes);
    }
  }

  #handleFrame(frame) {
    if (frame[4] !== PROTOCOL_VERSION) {
      const message = `the server's protocol version is ${frame[4]}, expected ${PROTOCOL_VERSION}`;
      return this.close(message, new CallError({ code: "format_version", message }));
    }
    if (frame[5] === FrameKind.progress || frame[5] === FrameKind.health) return;
    const callId = frame.readUInt32LE(6);
    const value = decode(frame.subarray(HEADER_BYTES), CODEC_OPTIONS);
    if (callId === 0) this.close(value.message, new CallError(value));
    else if (frame[5] === FrameKind.error) this.#pendingCalls.get(callId)?.reject(new CallError(value));
    else this.#pendingCalls.get(callId)?.resolve(value);
  }
}
