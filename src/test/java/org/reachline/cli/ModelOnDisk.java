package org.reachline.cli;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.reachline.check.Counterexample;
import org.reachline.check.Finding;
import org.reachline.check.Result;
import org.reachline.check.report.Json;

/** A model's text as a file, which commands are run on. All models of a folder share a store. */
record ModelOnDisk(Path file) {
    static ModelOnDisk of(Path folder, String text) throws IOException {
        return new ModelOnDisk(Files.writeString(Files.createTempFile(folder, "line", ".tnces"), text));
    }

    CommandRun check(Object... options) {
        return run("check", Stream.of(options));
    }

    CommandRun query(String formula, Object... options) {
        return run("query", Stream.concat(Stream.of(formula), Stream.of(options)));
    }

    JsonNode answer(int exitCode, String formula, Object... options) throws IOException {
        return new ObjectMapper()
                .readTree(query(formula, options).expect(exitCode).out());
    }

    /** Checks it, and replays each counterexample. */
    Result.Complete result(int exitCode, Object... options) throws IOException {
        Result.Complete result =
                (Result.Complete) check(options).expect(exitCode).results().getFirst();
        for (Counterexample found : result.counterexamples()) {
            CommandRun.of("replay", file, Files.writeString(file.resolveSibling("trace.json"), Json.write(found)))
                    .expect(0);
        }
        return result;
    }

    /** Returns the findings among the properties of a model that fails. */
    List<String> failures(Object... options) throws IOException {
        return result(1, options)
                .propertyFailures()
                .map(failure -> Finding.of(failure).name())
                .toList();
    }

    private CommandRun run(String command, Stream<Object> arguments) {
        return CommandRun.of(Stream.concat(
                        Stream.of(
                                command,
                                file,
                                "--json",
                                "--threads",
                                2,
                                "--memory",
                                "256m",
                                "--data",
                                file.resolveSibling("data")),
                        arguments)
                .toArray());
    }
}
