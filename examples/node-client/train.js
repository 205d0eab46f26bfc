// Usage: node train.js CREDENTIALS_FILE RECORDS_FILE
// Trains each record of a JSON Lines file that no other member trains, and prints the counts as JSON.

import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { parse } from "smol-toml";
import { downloadNewestModel } from "./blobs.js";
import { computeUpdate } from "./model.js";
import { Router } from "./router.js";
import { Session } from "./session.js";
import { computeShard, computeTags, normalizeField } from "./tags.js";

const RECORDS_PER_UPDATE = 1000;
const TAKEOVER_INTERVAL_MS = 5000;

/** Return a Map from each normalized text to the text that is trained. */
function readDistinctTexts(path, tagManifest) {
  // TextDecoder removes a byte-order mark, and `fatal` makes invalid UTF-8 an error.
  const lines = new TextDecoder("utf-8", { fatal: true }).decode(readFileSync(path)).split("\n");
  const texts = new Map();
  for (const [index, line] of lines.entries()) {
    if (line.trim() === "") continue;
    try {
      const { text } = JSON.parse(line);
      if (typeof text !== "string") throw new Error('the field "text" is not a string');
      texts.set(normalizeField(text, tagManifest), text.normalize("NFC"));
    } catch (error) {
      throw new Error(`${path}:${index + 1}: ${error.message}`);
    }
  }
  return texts;
}

/** Train until `pendingByShard`, a Map from shard to the Set of its records that are not done, is empty. */
async function trainInSession(router, manifest, session, pendingByShard, counts) {
  const wonClaims = [];
  const contestedClaims = [];
  let nextTakeoverTime = performance.now() + TAKEOVER_INTERVAL_MS;

  function removeRecords(shard, records) {
    for (const record of records) pendingByShard.get(shard).delete(record);
    if (pendingByShard.get(shard)?.size === 0) pendingByShard.delete(shard);
  }

  async function claimBatch(shard, batch) {
    const claim = await session.claimRecords(shard, batch);
    removeRecords(shard, claim.done);
    if (claim.won.length > 0) wonClaims.push(claim);
    if (claim.contested.length > 0) contestedClaims.push(claim);
  }

  async function repeatContestedClaims() {
    for (const { shard, contested } of contestedClaims.splice(0)) await claimBatch(shard, contested);
    nextTakeoverTime = performance.now() + TAKEOVER_INTERVAL_MS;
  }

  async function trainClaim(claim) {
    const updateId = await session.startTask(claim.won.length);
    const model = await downloadNewestModel(router);
    await session.checkLease();
    const texts = claim.won.map(({ text }) => text);
    const encoding = manifest.rotated_upload_encoding ?? "rotated2";
    const bitCount = session.requiredFeatures.has("rotated-uploads") ? Number(encoding.at(-1)) : 0;
    await session.submitUpdate(updateId, claim, model.version, computeUpdate(model.data, texts, bitCount));
    counts.trained_record_count += texts.length;
    removeRecords(claim.shard, claim.won);
  }

  /** Contested claims are repeated during the updates, so that a takeover waits for no other work. */
  async function trainWonClaims() {
    session.reportProgress();
    while (wonClaims.length > 0) {
      const training = trainClaim(wonClaims.shift()).then(() => true);
      const waitForTakeoverTime = () => sleep(Math.max(0, nextTakeoverTime - performance.now()), false, { ref: false });
      try {
        while (!(await Promise.race([training, waitForTakeoverTime()]))) await repeatContestedClaims();
      } finally {
        await training;
      }
      session.reportProgress();
    }
  }

  for (const [shard, pending] of pendingByShard) {
    const records = [...pending];
    for (let start = 0; start < records.length; start += RECORDS_PER_UPDATE) {
      if (performance.now() >= nextTakeoverTime) await repeatContestedClaims();
      await claimBatch(shard, records.slice(start, start + RECORDS_PER_UPDATE));
      await trainWonClaims();
    }
  }
  while (contestedClaims.length > 0) {
    console.error(`Waiting for records that other members hold in ${pendingByShard.size} shards`);
    const { shard, claimIds } = contestedClaims.at(-1);
    await session.waitForClaims(shard, claimIds);
    await repeatContestedClaims();
    await trainWonClaims();
  }
}

async function trainFile(router, manifest, path) {
  const textsByIdentity = readDistinctTexts(path, manifest.tags);
  const texts = [...textsByIdentity.values()];
  const tags = await computeTags(router, manifest.tags, [...textsByIdentity.keys()]);
  const pendingByShard = new Map();
  // Claims in the source's order would let a registry link its tags to those of another run.
  for (const [index, tag] of [...tags.entries()].sort(([, first], [, second]) => Buffer.compare(first, second))) {
    const shard = computeShard(tag, manifest.shard_count);
    if (!pendingByShard.has(shard)) pendingByShard.set(shard, new Set());
    pendingByShard.get(shard).add({ tag, text: texts[index] });
  }
  const counts = { distinct_record_count: texts.length, trained_record_count: 0 };
  while (pendingByShard.size > 0) {
    const session = await Session.open(router, manifest);
    try {
      await trainInSession(router, manifest, session, pendingByShard, counts);
    } catch (error) {
      if (error.code !== "session_expired") throw error;
      console.error("The lease was lost; opening a new session");
    } finally {
      await session.close();
    }
  }
  return counts;
}

if (process.argv.length !== 4) {
  console.error("Usage: node train.js CREDENTIALS_FILE RECORDS_FILE");
  process.exit(2);
}
let router;
try {
  const credentials = parse(readFileSync(process.argv[2], "utf-8"));
  if (credentials.format_version !== 1) {
    throw new Error(`${process.argv[2]} has format_version ${credentials.format_version}, expected 1`);
  }
  router = new Router(credentials);
  console.log(JSON.stringify(await trainFile(router, credentials.manifest, process.argv[3])));
} catch (error) {
  console.error(`Error: ${error.message}`);
  process.exitCode = 1;
} finally {
  router?.close();
}
