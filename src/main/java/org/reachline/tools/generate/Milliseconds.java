package org.reachline.tools.generate;

import com.google.common.base.Splitter;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.reachline.tools.generate.night.NightManifest;

/**
 * Rewrites generated models, whose times are tenths of a second, in milliseconds. It knows only the forms that the generator writes.
 *
 * <p>Each duration becomes up to 45 ms shorter, by an amount that depends only on it and the seed. So durations share no factor, equal ones
 * stay equal, and unequal ones keep their order. The bounds of properties lose nothing.
 */
public final class Milliseconds {
    private static final int PER_TENTH = 100;
    private static final int MOST_SHORTER = 45;

    private static final Pattern MODULE =
            Pattern.compile("(?ms)^module (\\w+)(?:\\(([^)]*)\\))? *\\{(?:[^\\n]*\\}$|.*?^\\})");
    private static final Pattern INTERVAL = Pattern.compile("\\[(\\w+), (\\w+)\\]");
    private static final Pattern INSTANCE = Pattern.compile("(instance \\w+ : )(\\w+)\\(([^)]*)\\)");
    private static final Pattern BOUND = Pattern.compile("(?m)(?<= within )\\d+$");

    /** A loop that looks at a place at each tick, so that it may be left at any. */
    private static final Pattern POLL = Pattern.compile("(?m)^ *transition \\w+ : (\\w+)\\[1, inf\\] -> \\1\\n");

    private static final Splitter COMMAS = Splitter.on(',').trimResults();

    /** A night's revisions have most of their files in common. */
    private static final int REMEMBERED_FILES = 200;

    /** All that a file's conversion depends on, beside the seed. */
    private record Original(String text, SetMultimap<String, Integer> timedParameters) {}

    private final long seed;

    /** By module, the positions of the parameters that are durations. */
    private final SetMultimap<String, Integer> timedParameters = HashMultimap.create();

    private Milliseconds(long seed, List<MatchResult> modules) {
        this.seed = seed;
        for (int known = -1; known < timedParameters.size(); ) {
            known = timedParameters.size();
            modules.forEach(this::findTimedParameters);
        }
    }

    /** Rewrites each model below a folder. */
    public static void rewrite(Path folder, long seed) throws IOException {
        LoadingCache<String, List<MatchResult>> modulesWithParameters = CacheBuilder.newBuilder()
                .maximumSize(REMEMBERED_FILES)
                .build(CacheLoader.from(text -> MODULE.matcher(text)
                        .results()
                        .filter(module -> module.group(2) != null)
                        .toList()));
        Cache<Original, String> converted =
                CacheBuilder.newBuilder().maximumSize(REMEMBERED_FILES).build();
        for (Path main : modelFiles(folder)) {
            if (main.endsWith(NightManifest.MAIN)) {
                Map<Path, String> texts = new HashMap<>();
                for (Path file : modelFiles(main.resolveSibling(""))) {
                    texts.put(file, Files.readString(file));
                }
                Milliseconds converter = new Milliseconds(
                        seed,
                        texts.values().stream()
                                .flatMap(text -> modulesWithParameters.getUnchecked(text).stream())
                                .toList());
                for (Map.Entry<Path, String> file : texts.entrySet()) {
                    Files.writeString(
                            file.getKey(),
                            converted
                                    .asMap()
                                    .computeIfAbsent(
                                            new Original(file.getValue(), converter.timedParameters),
                                            original -> converter.convert(original.text())));
                }
            }
        }
    }

    private static List<Path> modelFiles(Path folder) throws IOException {
        try (Stream<Path> files = Files.walk(folder)) {
            return files.filter(file -> file.toString().endsWith(".tnces")).toList();
        }
    }

    private void findTimedParameters(MatchResult module) {
        Set<String> durations = new HashSet<>();
        INTERVAL.matcher(module.group())
                .results()
                .forEach(interval -> durations.addAll(List.of(interval.group(1), interval.group(2))));
        INSTANCE.matcher(module.group()).results().forEach(instance -> {
            List<String> arguments = COMMAS.splitToList(instance.group(3));
            IntStream.range(0, arguments.size())
                    .filter(index -> timedParameters.containsEntry(instance.group(2), index))
                    .forEach(index -> durations.add(arguments.get(index)));
        });
        List<String> parameters = COMMAS.splitToList(module.group(2));
        IntStream.range(0, parameters.size())
                .filter(index -> durations.contains(parameters.get(index)))
                .forEach(index -> timedParameters.put(module.group(1), index));
    }

    private String convert(String text) {
        String result =
                MODULE.matcher(text).replaceAll(module -> Matcher.quoteReplacement(withoutPolls(module.group())));
        result = INTERVAL.matcher(result)
                .replaceAll(interval -> "[" + duration(interval.group(1)) + ", " + duration(interval.group(2)) + "]");
        result = INSTANCE.matcher(result).replaceAll(instance -> {
            List<String> arguments = new ArrayList<>(COMMAS.splitToList(instance.group(3)));
            timedParameters.get(instance.group(2)).stream()
                    .filter(index -> index < arguments.size())
                    .forEach(index -> arguments.set(index, duration(arguments.get(index))));
            return "$1$2(" + String.join(", ", arguments) + ")";
        });
        result = BOUND.matcher(result).replaceAll(bound -> Long.parseLong(bound.group()) * PER_TENTH + "ms");
        return result.replaceFirst("(?m)^initial ", "unit 1ms\n$0");
    }

    /** In a finer unit a poll would be an exact period, so {@code anytime} says what it meant. */
    private static String withoutPolls(String module) {
        String result = POLL.matcher(module).replaceAll("");
        for (MatchResult poll : POLL.matcher(module).results().toList()) {
            result = result.replaceAll(
                    "(?m)^( *)(transition \\w+ : " + poll.group(1) + "\\[1, inf\\] -> \\w+)$", "$1anytime $2");
        }
        return result;
    }

    /** Leaves a name as it is. */
    private String duration(String word) {
        Integer tenths = Ints.tryParse(word);
        if (tenths == null) {
            return word;
        }
        return (tenths == 0
                        ? 0
                        : (long) tenths * PER_TENTH
                                - new SplittableRandom((seed << Integer.SIZE) ^ tenths).nextInt(MOST_SHORTER + 1))
                + "ms";
    }
}
