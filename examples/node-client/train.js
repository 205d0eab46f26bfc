// Usage: node train.js CREDENTIALS_FILE RECORDS_FILE
// Trains each record of a JSON Lines file that no other member trains, and prints the counts as JSON.

import { readFileSync } from "node:fs";
import { parse } from "smol-toml";
import { downloadNewestModel } from "./blobs.js";
import { computeUpdate } from "./model.js";
import { Router } from "./router.js";
import { Session } from "./session.js";
import { computeShard, computeTags, normalizeText } from "./tags.js";

const RECORDS_PER_UPDATE = 1000;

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
      texts.set(normalizeText(text, tagManifest), text.normalize("NFC"));
    } catch (error) {
      throw new Error(`${path}:${index + 1}: ${error.message}`);
    }
  }
  return texts;
}

/** Train until `pendingByShard`, a Map from shard to the Set of its records that are not done, is empty. */
async function trainInSession(router, session, pendingByShard, counts) {
  while (pendingByShard.size > 0) {
    let lastContestedClaim;
    for (const [shard, pending] of pendingByShard) {
      const records = [...pending];
      for (let start = 0; start < records.length; start += RECORDS_PER_UPDATE) {
        const batch = records.slice(start, start + RECORDS_PER_UPDATE);
        const claim = await session.claimRecords(shard, batch);
        if (claim.won.length > 0) {
          const updateId = await session.startTask(claim.won.length);
          const model = await downloadNewestModel(router);
          await session.checkLease();
          const texts = claim.won.map(({ text }) => text);
          await session.submitUpdate(updateId, claim, model.version, computeUpdate(model.data, texts));
          counts.trained_record_count += texts.length;
        }
        for (const record of batch) pending.delete(record);
        for (const record of claim.contested) pending.add(record);
        if (claim.contested.length > 0) lastContestedClaim = claim;
      }
      if (pending.size === 0) pendingByShard.delete(shard);
    }
    if (lastContestedClaim) {
      console.error(`Waiting for records that other members hold in ${pendingByShard.size} shards`);
      await session.waitForClaims(lastContestedClaim.shard, lastContestedClaim.claimIds);
    }
  }
}

async function trainFile(router, manifest, path) {
  const textsByIdentity = readDistinctTexts(path, manifest.tags);
  const texts = [...textsByIdentity.values()];
  const tags = await computeTags(router, manifest.tags, [...textsByIdentity.keys()]);
  const pendingByShard = new Map();
  for (const [index, tag] of tags.entries()) {
    const shard = computeShard(tag, manifest.shard_count);
    if (!pendingByShard.has(shard)) pendingByShard.set(shard, new Set());
    pendingByShard.get(shard).add({ tag, text: texts[index] });
  }
  const counts = { distinct_record_count: texts.length, trained_record_count: 0 };
  while (pendingByShard.size > 0) {
    const session = await Session.open(router, manifest);
    try {
      await trainInSession(router, session, pendingByShard, counts);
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
