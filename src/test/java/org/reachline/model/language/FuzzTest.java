package org.reachline.model.language;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.platform.failure.NoVerdictException;
import org.reachline.semantics.interpreter.Interpreter;
import org.reachline.testing.Models;
import org.reachline.testing.RandomModels;

/** Whatever is done to a file, it is refused with a place in it, or gives a model that the interpreter can run. */
class FuzzTest {
    private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 400);

    private int accepted;
    private int refused;

    @Test
    void damagedTextIsReadOrRefused() {
        for (long seed = 0; seed < 20; seed++) {
            fuzz(RandomModels.draft(seed).text(), seed, ROUNDS);
        }
        assertThat(List.of(accepted, refused)).allMatch(count -> count > ROUNDS / 4);
    }

    @Test
    void damagedLoopsAndModesAreReadOrRefused() throws IOException {
        for (String files : List.of("factory/main factory/stations", "tutorial/modes tutorial/parts")) {
            StringBuilder text = new StringBuilder();
            for (String file : Splitter.on(' ').split(files)) {
                text.append(Files.readString(Path.of("examples", file + ".tnces")));
            }
            fuzz(
                    text.toString().replaceAll("import \".*|#.*", "").replace("RECIPES = 5", "RECIPES = 1"),
                    0,
                    4 * ROUNDS);
        }
        assertThat(List.of(accepted, refused)).allMatch(count -> count > ROUNDS / 4);
    }

    @Test
    void damagedPnmlIsReadOrRefused() {
        fuzz(
                "<?xml version='1.0' encoding='UTF-8'?><!DOCTYPE pnml [<!ENTITY e 'x'>]>" + PnmlTest.SAMPLE,
                0,
                20 * ROUNDS);
        assertThat(List.of(accepted, refused)).allMatch(count -> count > ROUNDS / 4);
    }

    private void fuzz(String text, long seed, int rounds) {
        SplittableRandom random = new SplittableRandom(seed);
        List<String> words = List.of(text.split("\\b"));
        for (int round = 0; round < rounds; round++) {
            byte[] bytes = damage(words, random);
            assertThatCode(() -> read(bytes)).as(() -> new String(bytes, UTF_8)).doesNotThrowAnyException();
        }
    }

    private static byte[] damage(List<String> original, SplittableRandom random) {
        List<String> words = new ArrayList<>(original);
        for (int edits = random.nextInt(1, 3); edits > 0; edits--) {
            int index = random.nextInt(words.size());
            String other = original.get(random.nextInt(original.size()));
            switch (random.nextInt(5)) {
                case 0 ->
                    words.subList(index, Math.min(words.size() - 1, index + random.nextInt(12)))
                            .clear();
                case 1 -> words.add(index, other);
                case 2 -> words.set(index, random.nextBoolean() ? "0" : "2147483647");
                default -> words.set(index, other);
            }
        }
        byte[] bytes = String.join("", words).getBytes(UTF_8);
        if (random.nextInt(10) == 0) {
            bytes = Gzip.pack(bytes);
        }
        if (random.nextInt(5) == 0) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        }
        return random.nextInt(20) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
    }

    private void read(byte[] bytes) {
        try {
            Interpreter interpreter = new Interpreter(ModelReader.read(Models.sources(bytes)));
            accepted++;
            interpreter.firstEdges(interpreter.initial(), 20).forEach(edge -> interpreter.violated(edge.target()));
        } catch (ModelException e) {
            refused++;
            // A mistake that shows inside a standard module names the instance's place at its end.
            assertThat(e.getMessage()).containsPattern("^main\\.tnces:|^<standard>:.*\\(main\\.tnces:");
        } catch (NoVerdictException e) {
            assertThat(e.reason()).isEqualTo(NoVerdictException.Reason.TOKEN_OVERFLOW);
        }
    }
}
