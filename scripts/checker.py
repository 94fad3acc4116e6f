"""Runs `reachline check` for the scripts beside this file, and compares its results with expected ones."""

import json
import subprocess
from pathlib import Path

LAUNCHER = Path(__file__).resolve().parent.parent / "reachline"
MODELS_PER_RUN = 200


def check(models, options):
    """Yields one result for each model, in order."""
    for start in range(0, len(models), MODELS_PER_RUN):
        batch = models[start : start + MODELS_PER_RUN]
        run = subprocess.run([LAUNCHER, "check", "--json", *options, *batch], capture_output=True, text=True)
        results = [json.loads(line) for line in run.stdout.splitlines()]
        if len(results) != len(batch):
            raise SystemExit(f"{len(results)} results for {len(batch)} models, exit {run.returncode}:\n{run.stderr}")
        if "Internal error" in run.stderr:
            raise SystemExit(f"a fallback has covered for a defect:\n{run.stderr}")
        yield from results


def differences(result, expected, options):
    """Yields a line for each expected value that a result does not have."""
    if result["status"] != "complete":
        yield f"{result['status']}: {result.get('error')}"
        return
    shares = {share["name"]: share for share in result["configurations"]}
    pairs = [("model", result, expected)]
    pairs += [(share["name"], shares.get(share["name"], {}), share) for share in expected.get("configurations", [])]
    for name, got, wanted in pairs:
        for key in ("states", "edges", "deadlock", "violated"):
            may_be_unknown = key == "edges" and got.get(key) is None and "--no-reuse" not in options
            if wanted.get(key) is not None and got.get(key) != wanted[key] and not may_be_unknown:
                yield f"{name}: {key} is {got.get(key)}, expected {wanted[key]}"


def replay_faults(model, example):
    """Yields a line if a counterexample does not hold in a model of the independent explorer."""
    try:
        end = model.replay(example["trace"])
    except ValueError as error:
        yield f"{example['configuration']}: {error}"
        return
    if example["kind"] == "deadlock":
        reached = next(model.edges(end), None) is None
    elif example["kind"] == "invariant":
        reached = example["invariant"] in model.violated(end)
    else:
        # The explorer knows no properties, so it judges only the steps.
        reached = True
    if not reached or end[0] != example["configuration"]:
        yield f"{example['configuration']}: the {example['kind']} trace does not end as claimed"


def report(faults_by_model):
    """Prints (model, faults) pairs as they come, and returns the exit code."""
    total = failed = 0
    for model, faults in faults_by_model:
        total += 1
        failed += bool(faults)
        for fault in faults:
            print(f"{model}: {fault}", flush=True)
    print(f"{total - failed} of {total} models agree")
    return 1 if failed or not total else 0
