// From a text to its tag and shard, for the ristretto255 scheme.

import { createCipheriv, hash } from "node:crypto";
import { ristretto255_oprf } from "@noble/curves/ed25519.js";

const TEST_RECORD = "Bodega test record: a\u{10EFD}\u0301 \u212B q\u0307\u0323 \u1112\u1161\u11AB";
const TAG_BYTES = 16;
const ELEMENT_BYTES = 32;
const BATCH_SIZE = 256;
const UNASSIGNED_CHARACTER = /[\p{Unassigned}--\p{Noncharacter_Code_Point}]/v;
const { oprf } = ristretto255_oprf;

/** Return the NFC form of `text`, or throw if this runtime's form might differ from the run's. */
export function normalizeText(text, tagManifest) {
  const runtimeVersion = parseFloat(process.versions.unicode);
  const runVersion = parseFloat(tagManifest.unicode_version);
  const versions = `Node.js has Unicode ${process.versions.unicode}, the run ${tagManifest.unicode_version}`;
  if (!text.isWellFormed()) throw new Error("the text has an unpaired surrogate");
  if (runtimeVersion > runVersion) throw new Error(`${versions}: use an older Node.js`);
  if (runtimeVersion < runVersion && UNASSIGNED_CHARACTER.test(text)) {
    throw new Error(`the text has an unassigned character, and ${versions}`);
  }
  return text.normalize("NFC");
}

/** Return the tag of each normalized text. */
export async function computeTags(router, tagManifest, texts) {
  if (tagManifest.scheme !== "ristretto255") {
    throw new Error(`manifest.tags.scheme is "${tagManifest.scheme}"; this client supports only "ristretto255"`);
  }
  const testText = normalizeText(TEST_RECORD, tagManifest);
  const tags = [];
  for (let start = 0; start < texts.length; start += BATCH_SIZE) {
    const batchTags = await evaluateBatch(router, tagManifest, [...texts.slice(start, start + BATCH_SIZE), testText]);
    if (!batchTags.pop().equals(Buffer.from(tagManifest.test_tag, "base64"))) {
      throw new Error("the test record's tag differs from manifest.tags.test_tag: the key service has another key");
    }
    tags.push(...batchTags);
  }
  return tags;
}

export function computeShard(tag, shardCount) {
  return Math.floor((tag.readUInt32LE(12) * shardCount) / 2 ** 32);
}

async function evaluateBatch(router, tagManifest, texts) {
  const inputs = texts.map((text) => hash("sha256", text, "buffer"));
  const blindings = inputs.map((input) => oprf.blind(input));
  const elements = Buffer.concat(blindings.map(({ blinded }) => blinded));
  const evaluated = await router.callRole("key-service", { type: "EvaluateElements", elements });
  const cipher = createCipheriv("aes-128-ecb", Buffer.from(tagManifest.run_salt, "base64"), null);
  return inputs.map((input, index) => {
    const element = evaluated.subarray(index * ELEMENT_BYTES, (index + 1) * ELEMENT_BYTES);
    const recordKey = oprf.finalize(input, blindings[index].blind, element).subarray(0, TAG_BYTES);
    return cipher.update(recordKey).map((byte, byteIndex) => byte ^ recordKey[byteIndex]);
  });
}
