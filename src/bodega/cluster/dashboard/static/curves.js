// The plots of the whole run, from the history that the ledger keeps.

import { applyUnit, createElement, formatCount, formatQuantity, formatTime, getElement, setChildren } from "./dom.js";
import { computeFittedRange, createPlot, formatCompact } from "./plots.js";

const LOSS_AXIS = { computeRange: computeFittedRange, allowsLogScale: true };

function createCurveCard(title, points, { emptyText = "No update has been submitted.", note = "", ...options } = {}) {
  const lastValue = points.at(-1)?.[1] ?? null;
  const valueText = lastValue === null ? "not reported" : formatCompact(lastValue);
  const content = points.some(([, y]) => y !== null)
    ? [createElement("p", "muted", createElement("span", "value", valueText), ` ${note}`), createPlot(applyUnit(title), points, options)]
    : [createElement("p", "muted", emptyText)];
  return createElement("section", "card", createElement("h2", "", applyUnit(title)), ...content);
}

export function renderCurves(curves, staleTime) {
  getElement("curves").classList.toggle("stale", staleTime !== null);
  getElement("curves-notice").hidden = staleTime === null;
  setChildren("curves-notice", staleTime === null ? "" : `These curves are from ${formatTime(staleTime)}: the ledger does not answer.`);
  if (curves === null) {
    setChildren("curves", createElement("p", "card muted", "The curves need a leader of the ledger."));
    return;
  }
  const { training, held_out, work_unit, invalid_metric_count } = curves;
  const listByTime = (field) => training.map((point) => [point.unix_time, point[field]]);
  const listByWork = (field) => training.map((point) => [point.accepted_work, point[field]]);
  const formatWork = (work) => `${formatCompact(work)} ${work_unit}`;
  const describeMedian = (count) => (!count ? "at the last update" : count === 1 ? "from 1 member" : `median of ${formatCount(count)} members`);
  const invalidNote = invalid_metric_count ? `; ${formatQuantity(invalid_metric_count, "invalid report")}` : "";
  setChildren(
    "curves",
    createCurveCard("Training loss", listByWork("training_loss"), {
      formatX: formatWork,
      ...LOSS_AXIS,
      note: describeMedian(training.at(-1)?.loss_member_count) + invalidNote,
      emptyText: `No member has reported a loss${invalidNote}.`,
    }),
    createCurveCard("Held-out loss", held_out.map((point) => [point.model_version, point.held_out_loss]), {
      formatX: (version) => `version ${formatCount(version)}`,
      ...LOSS_AXIS,
      note: `${describeMedian(held_out.at(-1)?.member_count)}, at version ${formatCount(held_out.at(-1)?.model_version)}`,
      emptyText: "No member has run bodega evaluate.",
    }),
    createCurveCard("Learning rate", listByWork("learning_rate"), { formatX: formatWork, emptyText: "No update was accepted under a schedule." }),
    createCurveCard(`Accepted ${work_unit} per second`, listByTime("work_per_second"), { note: "at the last update", allowsLogScale: true }),
    createCurveCard("Staleness", listByTime("staleness_versions"), { note: "versions, median over the members" }),
    createCurveCard("Refused updates", listByTime("refused_update_count"), { note: "outliers in total" }),
  );
}
