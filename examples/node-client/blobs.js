// Downloads and uploads of blobs: model versions and updates.

import { hash } from "node:crypto";
import { CallError } from "./connection.js";

const CHUNK_BYTES = 1 << 20;
const REPLICA_COUNT = 3;

export function computeDigest(data) {
  return hash("sha256", data, "buffer");
}

/** Return the newest model as `{ version, data }`. */
export function downloadNewestModel(router) {
  return router.retryCall(
    async (attempt) => {
      const model = await router.callGateway({ type: "GetModelVersion", wait_seconds: 0 });
      if (model === null) throw new CallError({ code: "not_found", message: "no model version is published" });
      const blobName = `model.${model.version}.${Buffer.from(model.digest).toString("hex")}`;
      const stores = selectStores(router, blobName);
      const data = await downloadBlob(router, stores[attempt % stores.length], blobName, model.digest);
      return { version: model.version, data };
    },
    ["not_found"],
  );
}

/** Return the receipts of a majority of the blob's stores. */
export function uploadBlob(router, blobName, data) {
  return router.retryCall(async () => {
    const stores = selectStores(router, blobName);
    const results = await Promise.allSettled(stores.map((store) => uploadToStore(router, store, blobName, data)));
    const receipts = results.filter(({ status }) => status === "fulfilled").map(({ value }) => value);
    if (receipts.length > stores.length / 2) return receipts;
    throw results.find(({ status }) => status === "rejected").reason;
  });
}

function selectStores(router, blobName) {
  const computeRank = (store) => computeDigest(`${store}/${blobName}`);
  return router
    .listProcesses("store")
    .filter((store) => !router.topology.retiring_stores.includes(store))
    .sort((first, second) => Buffer.compare(computeRank(first), computeRank(second)))
    .slice(0, REPLICA_COUNT);
}

async function downloadBlob(router, store, blobName, digest) {
  const chunks = [];
  for (let offset = 0, byteCount = 1; offset < byteCount; ) {
    const chunk = await router.callProcess(store, { type: "ReadChunk", blob_name: blobName, digest, offset });
    chunks.push(chunk.data);
    offset += chunk.data.length;
    byteCount = chunk.byte_count;
  }
  const data = Buffer.concat(chunks);
  if (computeDigest(data).equals(digest)) return data;
  throw new CallError({ code: "not_found", message: `${store} has a corrupt copy of ${blobName}` });
}

async function uploadToStore(router, store, blobName, data) {
  const request = { type: "UploadChunk", blob_name: blobName, digest: computeDigest(data), byte_count: data.length };
  for (let offset = 0; ; ) {
    const chunk = data.subarray(offset, offset + CHUNK_BYTES);
    const response = await router.callProcess(store, { ...request, offset, data: chunk });
    if (response.receipt) return response.receipt;
    offset = response.next_offset;
  }
}
