package org.reachline.model.language;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.collect.ImmutableTable;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import java.text.Normalizer;
import java.util.HashMap;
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
 * A guess at the names that a revision has changed. A name that only the old text has is paired with one that only the new text has, if both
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

    /** Both models must be valid. */
    public static Renaming between(Sources old, Definitions oldText, Sources revised, Definitions revisedText) {
        Set<String> oldWords = wordsOf(old);
        Set<String> newWords = wordsOf(revised);
        ListMultimap<String, String> went = byDeclaration(oldText, Sets.difference(oldWords, newWords));
        ListMultimap<String, String> came = byDeclaration(revisedText, Sets.difference(newWords, oldWords));
        BiMap<String, String> names = HashBiMap.create();
        for (String declaration : went.keySet()) {
            if (went.get(declaration).size() == came.get(declaration).size()) {
                Streams.forEachPair(went.get(declaration).stream(), came.get(declaration).stream(), (from, to) -> {
                    if (!names.containsValue(to)) {
                        names.putIfAbsent(from, to);
                    }
                });
            }
        }
        return new Renaming(names);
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

    /** Lists those of some words that a text declares, by their declaration, in which all those words are blanked out. */
    private static ListMultimap<String, String> byDeclaration(Definitions text, Set<String> words) {
        UnaryOperator<String> blanked = line -> replaceWords(line, word -> words.contains(word) ? "?" : word);
        ListMultimap<String, String> names = LinkedListMultimap.create();
        Map<String, Definition> blocks = Maps.newLinkedHashMap(Map.of("", text.outside()));
        text.blocks().forEach((title, block) -> {
            blocks.put(title.keyword() + " " + title.name(), block);
            if (words.contains(title.name())) {
                Stream<String> body = statementsOf(block).map(blanked).sorted();
                names.put(body.collect(joining("\n", title.keyword() + "\n", "")), title.name());
            }
        });
        blocks.forEach((title, block) -> statementsOf(block).forEach(statement -> {
            Matcher declared = DECLARATION.matcher(statement);
            if (declared.lookingAt() && words.contains(declared.group(1))) {
                names.put(blanked.apply(title + ": " + statement), declared.group(1));
            }
        }));
        return names;
    }

    private static Stream<String> statementsOf(Definition block) {
        return block.statements().apply(ImmutableTable.of()).entrySet().stream()
                .map(statement -> statement.getKey() + statement.getValue());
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
