// The table of members. Its order changes only when the user asks, so rows do not move while they are read.

import { applyUnit, formatCount, formatTime, getElement, renderTable, setChildren } from "./dom.js";

const PAGE_ROW_COUNT = 100;
const HEADINGS = ["Member", "State", "Records", "Updates", "Refused", "Leases lost", "Last seen", "Offered", "Trained by others", "Still open"];
const compareNames = new Intl.Collator("en", { numeric: true }).compare;

let members = [];
let sortField = "";
let sortValues = new Map(); // By member number, as of the choice of `sortField`.
let sortTime = 0;
let pageIndex = 0;

const collator = new Intl.Collator("en", { sensitivity: "base" });
// For letters such as Ł and Ø, which have no decomposition.
const getBaseLetter = (letter) => [..."abcdefghijklmnopqrstuvwxyz"].find((base) => !collator.compare(base, letter)) ?? letter;

// Search ignores case, accents, spaces and the invisible characters that a name spells out as <U+200D>.
const foldText = (text) =>
  text
    .replace(/<U\+[0-9A-F]{4,6}>/g, "")
    .normalize("NFKD")
    .replace(/[\p{M}\p{C}\p{Z}\p{Default_Ignorable_Code_Point}]/gu, "")
    .replace(/(?![A-Za-z])\p{Script=Latin}/gu, getBaseLetter)
    .toUpperCase();

function formatRow(member) {
  const counts = [member.trained_record_count, member.update_count, member.refused_update_count, member.lost_lease_count];
  return [member.name, member.state, ...counts.map(formatCount), member.last_seen_time ? formatTime(member.last_seen_time) : "–", ...formatAccount(member.account)];
}

function formatAccount(account) {
  if (account?.statement !== "stated") return [account?.statement === "withheld" ? "withheld" : "–", "–", "–"];
  return [account.offered_record_count, account.trained_by_others_record_count, account.open_record_count].map(formatCount);
}

export function renderMembers(newMembers = members) {
  members = newMembers;
  // After Back or a reload, the browser restores the selected order without a change event.
  const selectedField = getElement("member-order").value;
  if (selectedField !== sortField && members.some((member) => member[selectedField] !== null)) {
    sortField = selectedField;
    sortTime = Date.now() / 1000;
    sortValues = new Map(members.map((member) => [member.number, member[sortField]]));
  }
  const query = foldText(getElement("member-search").value);
  const getSortValue = (member) => sortValues.get(member.number) ?? 0;
  const matches = members
    .filter((member) => foldText(member.name).includes(query) || foldText(member.state).startsWith(query))
    .sort((first, second) => getSortValue(second) - getSortValue(first) || compareNames(first.name, second.name));
  const lastPageIndex = Math.max(0, Math.ceil(matches.length / PAGE_ROW_COUNT) - 1);
  pageIndex = Math.min(pageIndex, lastPageIndex);
  const start = pageIndex * PAGE_ROW_COUNT;
  const page = matches.slice(start, start + PAGE_ROW_COUNT);
  renderTable("members", HEADINGS.map(applyUnit), page.map(formatRow));
  const range = `${formatCount(start + 1)} to ${formatCount(start + page.length)} of ${formatCount(matches.length)}`;
  const orderNote = sortField ? `, in the order of ${formatTime(sortTime)}` : "";
  setChildren("member-range", page.length ? range + orderNote : "No member");
  getElement("previous-page").disabled = pageIndex === 0;
  getElement("next-page").disabled = pageIndex === lastPageIndex;
}

function showPage(index) {
  pageIndex = index;
  renderMembers();
  getElement("members").parentElement.scrollTop = 0;
}

getElement("previous-page").addEventListener("click", () => showPage(pageIndex - 1));
getElement("next-page").addEventListener("click", () => showPage(pageIndex + 1));
getElement("member-search").addEventListener("input", () => showPage(0));
getElement("member-order").addEventListener("change", () => showPage(0));
