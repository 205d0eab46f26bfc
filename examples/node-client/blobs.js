// Downloads of model versions and uploads of updates.

import { hash, randomInt } from "node:crypto";
import { blake3 } from "@noble/hashes/blake3.js";
import { CallError } from "./connection.js";
import { AnchorCache } from "./differences.js";

const CHUNK_BYTES = 1 << 20;
const anchors = new AnchorCache(downloadSlice, hasDigest);

/** A digest's length names its algorithm. Uploads use SHA-256, which Node.js has natively. */
export function computeDigest(data, length = 32) {
  return length === 32 ? hash("sha256", data, "buffer") : Buffer.from([3, ...blake3(data)]);
}

/** Return the version that a task starts from as `{ version, data }`, where `data` is a safetensors file. */
export function downloadNewestModel(router) {
  let missingVersion;
  return router.retryCall(async () => {
    const request = { type: "GetModelVersion", starts_task: true, wait_seconds: 30 };
    let model = await router.callGateway(request);
    if (model === null) throw new CallError({ code: "not_found", message: "the aggregator has not published the version that a task needs" });
    try {
      if (model.anchor) return { version: model.version, data: await anchors.downloadVersion(router, model) };
    } catch (error) {
      if (error.code !== "not_found") throw error;
      // A newer version may have superseded it. If not, the exact weights substitute for the lost blob.
      const isLost = missingVersion === model.version;
      missingVersion = model.version;
      if (!isLost) throw error;
    }
    if (model.is_logged) { // No store has its exact weights, so ask for a checkpoint.
      const minUpdateNumber = model.last_update_number;
      model = await router.callGateway({ type: "GetModelVersion", min_update_number: minUpdateNumber, is_checkpoint: true, wait_seconds: 30 });
      if (model.last_update_number < minUpdateNumber) throw new CallError({ code: "not_found", message: "the aggregator has not stored the exact weights" });
    }
    const slices = [];
    for (const slice of model.slices ?? [[model.digest, 0, []]]) {
      slices.push(await downloadSlice(router, "model", model.version, slice));
    }
    return { version: model.version, data: Buffer.concat(slices) };
  }, ["not_found"]);
}

/** Send `data` to one store, which replicates it. Return the receipts. */
export function uploadBlob(router, blobName, data) {
  const request = { type: "UploadChunk", blob_name: blobName, digest: computeDigest(data), byte_count: data.length };
  let replica = "";
  return router.retryCall(async () => {
    // After a failure, the upload continues at the store that has the second copy.
    const stores = router.listProcesses("store");
    const store = replica || stores[randomInt(stores.length)];
    replica = "";
    // The empty chunk at the end asks where to continue.
    for (let offset = data.length > CHUNK_BYTES ? data.length : 0; ; ) {
      const chunk = data.subarray(offset, offset + CHUNK_BYTES);
      const progress = await router.callProcess(store, { ...request, offset, data: chunk });
      if (progress.receipts.length > 0) return progress.receipts;
      ({ next_offset: offset, replica } = progress);
    }
  });
}

function hasDigest(data, digest) {
  return computeDigest(data, digest.length).equals(digest);
}

async function downloadSlice(router, kind, version, [digest, , receiptStores]) {
  const blobName = `${kind}.${version}.${Buffer.from(digest).toString("hex")}`;
  const stores = [...new Set([...receiptStores, ...router.listProcesses("store")])];
  const chunks = [];
  let notFoundError;
  for (let offset = 0, byteCount = 1; offset < byteCount; ) {
    try {
      const chunk = await router.callProcess(stores[0], { type: "ReadChunk", blob_name: blobName, digest, offset });
      chunks.push(chunk.data);
      offset += chunk.data.length;
      byteCount = chunk.byte_count;
    } catch (error) {
      stores.shift(); // The next store continues at the same offset.
      if (error.code === "not_found") notFoundError = error;
      if (stores.length === 0) throw notFoundError ?? error;
    }
  }
  const data = Buffer.concat(chunks);
  if (hasDigest(data, digest)) return data;
  throw new CallError({ code: "not_found", message: `the download of ${blobName} does not match its digest` });
}
