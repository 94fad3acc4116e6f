package org.reachline.cli;

import java.nio.file.Path;
import java.util.stream.Stream;

/** Runs local commands on function blocks, with their data in a folder. */
record BlockCommands(Path folder) {
    /** Returns all that a check prints, with single spaces. */
    String check(int exitCode, Object... arguments) {
        CommandRun run = run("check", arguments).expect(exitCode);
        return (run.out() + run.err()).replaceAll("\\s+", " ");
    }

    /** Whether a formula is true in the initial state. A query exits 0 either way, and shows the way to the first state with it. */
    boolean holds(String formula, Object... arguments) {
        return run(
                        "query",
                        Stream.concat(Stream.of(arguments), Stream.of(formula, "--json"))
                                .toArray())
                .expect(0)
                .out()
                .contains("\"trace\":[]");
    }

    CommandRun run(String command, Object... arguments) {
        return CommandRun.of(Stream.concat(
                        Stream.of(command, "--data", folder.resolve(".data"), "--threads=1", "--memory=300m"),
                        Stream.of(arguments))
                .toArray());
    }
}
