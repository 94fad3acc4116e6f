package org.reachline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Edits one independent part of a controller after another, with one store, and holds composition to a search of the whole net. */
class RandomPartsTest {
    private static final int SEEDS = 8;
    private static final int REVISIONS = 3;

    @TempDir
    Path folder;

    @Test
    void compositionOnAWarmStoreAgreesWithASearchAndEachTraceReplays() throws IOException {
        BlockCommands commands = new BlockCommands(folder);
        int replayed = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            Random random = new Random(seed);
            writeType(0, random);
            writeType(1, random);
            Path top = writeTop(random);
            Path model = seed % 4 == 3 ? top : Files.writeString(folder.resolve("main.tnces"), plant(random));
            for (int revision = 0; revision < REVISIONS; revision++) {
                Path traces = Files.createDirectory(folder.resolve("traces-" + seed + "-" + revision));

                assertThat(answers(commands.run("check", model, "--json", "--method=compose", "--traces", traces)))
                        .as("seed %s, revision %s", seed, revision)
                        .isEqualTo(answers(commands.run("check", model, "--json", "--no-reuse")));
                try (Stream<Path> files = Files.list(traces)) {
                    for (Path trace : files.toList()) {
                        CommandRun.of("replay", model, trace).expect(0);
                        replayed++;
                    }
                }
                writeType(random.nextInt(2), random);
            }
        }
        assertThat(replayed).isGreaterThan(SEEDS);
    }

    private static String plant(Random random) {
        return """
                import "Top.fbt"
                unit 1ms
                firing %s
                module Pulse(LATEST) {
                  output event tick = t
                  output condition up = high
                  place p = 1  place high  place low = 1
                  transition t : p[2ms, LATEST] -> p
                  input event flip
                  transition rise : low -> high on flip
                  transition fall : high -> low on flip
                }
                configuration C {
                  instance plc : Top  instance a : Pulse(%sms)  instance b : Pulse(3ms)
                  connect a.tick -> plc.GO0  connect %s.tick -> plc.GO1  connect a.up -> plc.X
                  connect plc.DONE0 -> a.flip  connect plc.DONE1 -> b.flip
                  invariant apart : not (plc.b0.ECC.S1 and plc.b1.V == -1 and b.high)
                  property answers : a.tick leads to plc.b0.ECC.S0 within 4ms
                }
                """.formatted(pick(random, "single", "concurrent"), 2 + random.nextInt(2), pick(random, "a", "b"));
    }

    private void writeType(int number, Random random) throws IOException {
        BlockXml type = new BlockXml("T" + number)
                .in("INIT", "A IN", "B")
                .out("INITO", "O", "P")
                .vars("Input", "IN BOOL")
                .vars("Internal", "V INT " + random.nextInt(2))
                .state("Start", "")
                .state("Init", "V := %s;".formatted(pick(random, "V", "1", "-1")), pick(random, "INITO", "O", "P"))
                .go("Start", "INIT", "Init")
                .go("Init", "1", "S0");
        for (int state = 0; state < 2; state++) {
            type.state(
                            "S" + state,
                            "V := %s;".formatted(pick(random, "-V", "(V + 1) MOD 2", "1", "-1", "1 / V")),
                            pick(random, "O", "P"))
                    .go("S" + state, pick(random, "A", "A[IN]", "A[V > 0]"), "S" + (1 - state))
                    .go("S" + state, pick(random, "B", "B[V < 1]"), "S" + random.nextInt(2));
        }
        var _ = type.write(folder, "fbt");
    }

    private Path writeTop(Random random) throws IOException {
        BlockXml top = new BlockXml("Top")
                .in("INIT", "GO0 X", "GO1 Y")
                .out("DONE0", "DONE1")
                .vars("Input", "X BOOL", "Y BOOL")
                .wire("Data", "X b0.IN", "Y b1.IN");
        for (int part = 0; part < 2; part++) {
            top.block("b" + part, "T" + part)
                    .block(
                            "t" + part,
                            pick(random, "E_DELAY", "E_RDELAY", "E_CYCLE"),
                            "DT=T#%sms".formatted(2 + random.nextInt(2)));
            for (String wire : List.of("INIT b#.INIT", "GO# b#.A", "b#.O DONE#", "b#.P t#.START", "t#.EO b#.B")) {
                top.wire("Event", wire.replace("#", Integer.toString(part)));
            }
        }
        return top.write(folder, "fbt");
    }

    private static List<String> answers(CommandRun run) throws IOException {
        assertThat(run.exitCode()).as("%s", run).isLessThan(2);
        assertThat(run.out()).doesNotContain("~");
        JsonNode result = new ObjectMapper().readTree(run.out());
        List<String> answers = new ArrayList<>();
        Stream.of("/states", "/edges", "/deadlock", "/configurations/0/violated")
                .forEach(field -> answers.add(result.requiredAt(field).toString()));
        result.required("properties")
                .forEach(property ->
                        answers.add(property.get("name") + " " + property.get("holds") + " " + property.get("value")));
        result.path("warnings").forEach(warning -> answers.add(warning.toString()));
        return answers;
    }

    private static String pick(Random random, String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
