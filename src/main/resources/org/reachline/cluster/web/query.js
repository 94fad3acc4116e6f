// The answer to a query, as the command gives it.
import { count, element, list, modelTime, number } from "./dom.js";
import { OF_QUERY } from "./standing.js";
import { propertyFailures, undecidedName } from "./verdicts.js";

const QUOTED_OR_COMMENT = /"[^"]*"|#[^\n\v\f\r\u0085\u2028\u2029]*/g;

export function query(formula, result) {
  const answer = answerTo(formula, result);
  const doubts = doubtsOn(result);
  return element(
    "div",
    { id: "query" },
    element(
      "p",
      {},
      "Query ",
      element("code", {}, formula),
      answer.words && `: ${answer.words}`,
      ". It is no check of the model.",
    ),
    doubts.length ? list(doubts.map((doubt) => element("span", { className: "doubt violated" }, doubt))) : "",
  );
}

// Returns the answer in words, which are empty if there is none, and the class that colours it.
export function answerTo(formula, result) {
  const answer = result.properties?.find(({ name }) => name === "query");
  if (!answer) return { words: "", mood: "violated" };
  const words = wording(formula, answer, result.states);
  if (doubtsOn(result).length) return { words: `${words}, but that is undecided`, mood: "violated" };
  return { words, mood: answer.holds ? "" : "deadlock" };
}

// The value of a "leads to" is a time, a "live" has none, and that of any other formula is a count.
function wording(formula, { holds, value, least, message, unit }, states) {
  const all = count(states, "state");
  if (!holds) return `fails among ${all}: ${message}`;
  const isResponse = /\bleads[\p{Z}\p{C}]+to\b/u.test(formula.replace(QUOTED_OR_COMMENT, " "));
  if (value !== undefined && !isResponse) return `${number(value)} of ${all}`;
  return [
    `holds among ${all}`,
    value !== undefined && `longest time ${modelTime(value, unit)}`,
    least !== undefined && `shortest time ${modelTime(least, unit)}`,
  ]
    .filter(Boolean)
    .join(", ");
}

function doubtsOn(result) {
  const open = result.undecided?.filter(({ name }) => name !== OF_QUERY) ?? [];
  const failed = propertyFailures(result).filter(({ name }) => name === "fair_path_exists");
  return [
    ...open.map((one) => `${undecidedName(one)} is undecided: ${one.message}`),
    ...failed.map(({ finding, message }) => `${finding} fails: ${message}`),
  ];
}
