package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds the editor's problem matcher to what the command really prints. */
class ProblemMatcherTest {
    @TempDir
    Path folder;

    @Test
    void marksAMistakeInTheFileThatHasIt() throws IOException {
        Files.writeString(folder.resolve("my parts.tnces"), "module Lamp {\n  place lit = = 1\n}");
        assertThat(problems("import \"my parts.tnces\"\nconfiguration Day { instance lamp : Lamp }"))
                .containsExactly(folder.resolve("my parts.tnces") + " 2 error");
    }

    @Test
    void marksFindingsAsErrorsAndWarningsAsWarningsAlsoInAComparison() throws IOException {
        String model = """
                module Lamp {
                  input event unused
                  place lit = 1, dark  transition fade : lit[1, inf] -> dark  transition glow : dark[5, inf] -> lit
                  invariant shines : lit
                  property returns : dark leads to lit within 2
                }
                configuration Day { instance lamp : Lamp }
                """;
        Path file = folder.resolve("main.tnces");
        Path old = Files.writeString(folder.resolve("old.tnces"), model.replace("dark[5", "dark[1"));

        assertThat(problems(model))
                .contains(file + " 4 error", file + " 5 error")
                .anyMatch(problem -> problem.endsWith(" warning"));
        assertThat(problems(model, "--against", old)).contains(file + " 5 error");
        assertThat(problems(model, "--against", file)).contains(file + " 5 error");
    }

    private List<String> problems(String model, Object... options) throws IOException {
        JsonNode pattern = new ObjectMapper()
                .readTree(Path.of("editors/vscode/package.json").toFile())
                .at("/contributes/problemMatchers/0/pattern");
        CommandRun run = CommandRun.check(Files.writeString(folder.resolve("main.tnces"), model), options);
        return (run.out() + run.err())
                .lines()
                .map(Pattern.compile(pattern.get("regexp").asText())::matcher)
                .filter(Matcher::matches)
                .map(line -> String.join(
                        " ",
                        line.group(pattern.get("file").asInt()),
                        line.group(pattern.get("line").asInt()),
                        Objects.requireNonNullElse(
                                line.group(pattern.get("severity").asInt()), "error")))
                .toList();
    }
}
