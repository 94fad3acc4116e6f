package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds the examples, and the pages that quote them, to what the product does. */
class ExamplesTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({
        "pusher.tnces, 1, 8, 9",
        "mutex.pnml, 0, 2, 2",
        "cell/eager.tnces, 1, 9, 11",
        "cell/patient.tnces, 0, 7, 9",
        "cell/worn.tnces, 0, 22, 53",
        "cell/jammed.tnces, 1, 34, 100",
        "cell/blinking.tnces, 1, 17, 23",
        "cell/cycle.tnces, 1, 7, 9",
        "cell/blunt.tnces, 0, 36, 69"
    })
    void eachExampleHasItsAnswer(String example, int exitCode, int states, int edges) {
        assertThat(CommandRun.of("check", "examples/" + example, "--data", folder)
                        .expect(exitCode)
                        .out())
                .contains(states + " states, " + edges + " edges");
    }

    @ParameterizedTest
    @ValueSource(strings = {"tutorial.md", "language.md", "iec61499.md"})
    void quotedModelTextIsFromTheExamples(String page) throws IOException {
        StringBuilder examples = new StringBuilder();
        try (Stream<Path> files = Files.walk(Path.of("examples"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                examples.append(Files.readString(file));
            }
        }
        assertThat(examples).contains(blocks(page, "tnces"));
    }

    /** In a transcript, "..." stands for any output. */
    @ParameterizedTest
    @ValueSource(strings = {"../README.md", "tutorial.md", "debugging.md", "iec61499.md"})
    void theManualsCommandsPrintWhatItShows(String page) throws IOException {
        List<String> transcripts =
                Splitter.on("$ ./reachline ").omitEmptyStrings().splitToList(String.join("", blocks(page, "console")));
        assertThat(transcripts).isNotEmpty();
        for (String transcript : transcripts) {
            String command = transcript.lines().findFirst().orElseThrow();
            List<String> arguments = new ArrayList<>(Splitter.on(' ').splitToList(command));
            arguments.replaceAll(
                    word -> word.startsWith("traces") ? folder.resolve(word).toString() : word);
            if (arguments.getFirst().equals("check")) {
                arguments.addAll(List.of("--data", folder.resolve("data").toString()));
            }
            CommandRun run = CommandRun.of(arguments.toArray());
            assertThat(run.exitCode()).as("%s", run).isLessThan(2);
            String shown = transcript.substring(command.length());
            assertThat(run.out())
                    .containsSubsequence(Splitter.on("...").trimResults().splitToList(shown));
        }
    }

    private static List<String> blocks(String page, String language) throws IOException {
        return Pattern.compile("(?s)(?<=```" + language + "\n).*?(?=```)")
                .matcher(Files.readString(Path.of("docs", page)))
                .results()
                .map(MatchResult::group)
                .toList();
    }
}
