package org.reachline.audit;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Revisions of the factory example in milliseconds, at a size that can still be counted. They share most of their proofs. */
final class FactoryRevisions {
    private static final Map<String, String> SMALL = Map.of("OVENS", "1", "SAWS", "1", "LANES", "2", "RECIPES", "2");
    private static final List<String> DELAYS = List.of("GRIP", "PUSH", "SETTLE", "EJECT");

    /** Each breaks another requirement. */
    private static final List<Map.Entry<String, String>> MISTAKES =
            List.of(Map.entry("REFILL", "1s"), Map.entry("WATCHDOG", "3s"), Map.entry("LEAD", "5s"));

    private FactoryRevisions() {}

    /** Each revision changes a delay, and every other one also has a mistake. */
    static void write(Path example, Path folder, int revisions, Random random) throws IOException {
        int firstMistake = random.nextInt(MISTAKES.size());
        for (int number = 0; number < revisions; number++) {
            String text = Files.readString(example.resolve("main.tnces"));
            for (var size : SMALL.entrySet()) {
                text = set(text, size.getKey(), size.getValue());
            }
            text = set(text, DELAYS.get(random.nextInt(DELAYS.size())), random.nextInt(450, 800) + "ms");
            if (number % 2 == 1) {
                var mistake = MISTAKES.get((firstMistake + number / 2) % MISTAKES.size());
                text = set(text, mistake.getKey(), mistake.getValue());
            }
            Path revision = Files.createDirectories(folder.resolve("r" + number));
            Files.writeString(revision.resolve("main.tnces"), text);
            Files.copy(example.resolve("stations.tnces"), revision.resolve("stations.tnces"));
        }
    }

    private static String set(String text, String constant, String value) {
        Matcher definition =
                Pattern.compile("(constant " + constant + " = )\\S+").matcher(text);
        checkState(definition.find(), "The example has no constant %s", constant);
        return definition.replaceFirst("$1" + value);
    }
}
