// What a job asked beside its model's text, spelled as on the command line.
import { element } from "./dom.js";

// A verdict under these options may not be that of the model as written, so they go wherever the model is named.
export function givenOptions(job) {
  const {
    constants = {},
    times = {},
    formulas,
    known_by_name,
    ignore_tool_data = [],
    only = [],
    block_options = [],
  } = job?.questions ?? {};
  return [
    ...Object.entries({ ...constants, ...times }).map(([name, value]) => `--set ${name}=${value}`),
    ...only.map((name) => `--only ${name}`),
    ...(formulas ? [`--formulas ${formulas}`] : []),
    ...ignore_tool_data.map((tool) => `--ignore-tool-data ${tool}`),
    ...block_options.map((line) => `--${line}`),
    ...(known_by_name ? ["--known-by-name"] : []),
  ];
}

export function optionsLine(job) {
  const options = givenOptions(job).map((option) => element("bdi", {}, option));
  return options.length ? element("code", { className: "options" }, options) : "";
}
