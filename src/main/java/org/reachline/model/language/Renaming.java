package org.reachline.model.language;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Splitter;
import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.ImmutableTable;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.text.Definition;
import org.reachline.model.language.text.Definitions;

/**
 * A guess at the names that a revision has changed. A name that only the old text has is paired with a newly declared one, if both
 * are declared in the same place and in the same words. Nothing here shows that the renamed text means the same. Immutable.
 *
 * @param names the new names by the old ones
 */
public record Renaming(Map<String, String> names) {
    private static final String WORD = "\\p{javaUnicodeIdentifierPart}++";

    /** A string, a comment or a word. */
    private static final Pattern TOKEN = Pattern.compile("\"[^\"\\v]*+\"|#\\V*+|" + WORD);

    private static final Pattern DECLARATION = Pattern.compile(
            "(?:instance|place|transition|invariant|property|switch|(?:input|output) \\w+) (" + WORD + ")");

    /** A declaration that holds other new names may match only once those are paired, as a configuration does after its instances. */
    private static final int ROUNDS = 3;

    /** @param block the title of the one that it stands in, or the keyword of a module or configuration */
    private record Declared(String block, String name, List<String> statements) {
        List<String> path() {
            return List.of(block, name);
        }
    }

    /** Both models must be valid. */
    public static Renaming between(Sources old, Definitions oldText, Sources revised, Definitions revisedText) {
        Set<String> oldWords = wordsOf(old);
        Set<String> newWords = wordsOf(revised);
        Set<String> gone = Sets.difference(oldWords, newWords).immutableCopy();
        Set<String> come = Sets.difference(newWords, oldWords).immutableCopy();
        List<Declared> before = gone.isEmpty() ? List.of() : declarationsOf(oldText);
        Set<List<String>> oldNames = before.stream().map(Declared::path).collect(toSet());
        List<Declared> went =
                before.stream().filter(one -> gone.contains(one.name)).toList();
        List<Declared> came = went.isEmpty()
                ? List.of()
                : declarationsOf(revisedText).stream()
                        .filter(one -> newWords.contains(one.name) && !oldNames.contains(one.path()))
                        .toList();
        BiMap<String, String> names = HashBiMap.create();
        for (int round = 0; round < ROUNDS; round++) {
            ListMultimap<String, String> from = byWording(went, gone, names);
            ListMultimap<String, String> to = byWording(came, come, Maps.asMap(names.values(), name -> name));
            for (String wording : from.keySet()) {
                if (from.get(wording).size() == to.get(wording).size()) {
                    Streams.forEachPair(from.get(wording).stream(), to.get(wording).stream(), (was, is) -> {
                        if (!names.containsValue(is)) {
                            names.putIfAbsent(was, is);
                        }
                    });
                }
            }
        }
        forgetCrossedModes(names, oldText, revisedText);
        return new Renaming(names);
    }

    /**
     * Of two modes that differ only in a requirement, each looks like the other once that is moved. So a pair is dropped if a switch or
     * {@code initial} has the partner of another mode in its place.
     */
    private static void forgetCrossedModes(BiMap<String, String> names, Definitions oldText, Definitions revisedText) {
        if (names.isEmpty()) {
            return;
        }
        Map<String, String> later = revisedText.outside().statements().apply(ImmutableTable.of());
        Set<String> crossed = new HashSet<>();
        oldText.outside().statements().apply(ImmutableTable.of()).forEach((start, rest) -> {
            if (start.equals("initial") || start.startsWith("switch ")) {
                Streams.forEachPair(
                        endsIn(rest),
                        endsIn(later.getOrDefault(replaceWords(start, word -> names.getOrDefault(word, word)), "")),
                        (was, is) -> {
                            if (names.containsKey(was) && names.containsValue(is) && !is.equals(names.get(was))) {
                                crossed.add(was);
                            }
                        });
            }
        });
        names.keySet().removeAll(crossed);
    }

    private static Stream<String> endsIn(String statement) {
        return Splitter.on(" -> ")
                .splitToStream(statement
                        .replaceFirst("^.*? : ", "")
                        .replaceFirst(" (when|keep) .*", "")
                        .strip());
    }

    /** Returns a model's files with the new names. */
    public Sources appliedTo(Sources model) {
        Map<String, byte[]> files = new HashMap<>(model.files());
        textsOf(model)
                .forEach((file, text) -> files.put(
                        file,
                        replaceWords(text, word -> names.getOrDefault(word, word))
                                .getBytes(UTF_8)));
        return new Sources(model.main(), files, model.links(), model.against(), model.questions());
    }

    /** Returns a line for each name. */
    public List<String> descriptions() {
        return names.entrySet().stream()
                .map(pair -> "renamed " + pair.getKey() + " to " + pair.getValue())
                .toList();
    }

    /** Lists the names that are not yet paired by the wording of their declaration, in which that name and all unpaired words are blanks. */
    private static ListMultimap<String, String> byWording(
            List<Declared> declarations, Set<String> unshared, Map<String, String> paired) {
        ListMultimap<String, String> names = LinkedListMultimap.create();
        for (Declared one : declarations) {
            if (!paired.containsKey(one.name)) {
                UnaryOperator<String> spelling = word ->
                        paired.getOrDefault(word, unshared.contains(word) || word.equals(one.name) ? "?" : word);
                names.put(
                        one.statements.stream()
                                .map(statement -> replaceWords(one.block + ": " + statement, spelling))
                                .sorted()
                                .collect(joining("\n")),
                        one.name);
            }
        }
        return names;
    }

    private static List<Declared> declarationsOf(Definitions text) {
        List<Declared> all = new ArrayList<>();
        addMembers("", statementsOf(text.outside()), all);
        text.blocks().forEach((title, block) -> {
            List<String> body = statementsOf(block);
            all.add(new Declared(title.keyword(), title.name(), body));
            addMembers(title.keyword() + " " + title.name(), body, all);
        });
        return all;
    }

    private static void addMembers(String block, List<String> statements, List<Declared> all) {
        for (String statement : statements) {
            Matcher declared = DECLARATION.matcher(statement);
            if (declared.lookingAt()) {
                all.add(new Declared(block, declared.group(1), List.of(statement)));
            }
        }
    }

    private static List<String> statementsOf(Definition block) {
        return block.statements().apply(ImmutableTable.of()).entrySet().stream()
                .map(statement -> statement.getKey() + statement.getValue())
                .toList();
    }

    private static Set<String> wordsOf(Sources model) {
        return textsOf(model).values().stream()
                .flatMap(text -> TOKEN.matcher(text).results())
                .map(MatchResult::group)
                .collect(toSet());
    }

    private static String replaceWords(String text, UnaryOperator<String> replacement) {
        return TOKEN.matcher(text).replaceAll(token -> Matcher.quoteReplacement(replacement.apply(token.group())));
    }

    /** Leaves out nets and function blocks. */
    private static Map<String, String> textsOf(Sources model) {
        Map<String, String> texts = new HashMap<>();
        model.files().forEach((name, stored) -> {
            SourceFile file = new SourceFile(name, stored);
            if (!file.isXml()) {
                String text = new String(file.firstBytes(Limit.TEXT_BYTES.maximum()), UTF_8);
                texts.put(name, Normalizer.normalize(text, Normalizer.Form.NFC));
            }
        });
        return texts;
    }
}
