package org.reachline.testing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/** Edits the text of random models. */
final class DraftEdits {
    private static final Pattern WORD = Pattern.compile("(?U)\\b[\\p{L}_]\\w*");
    private static final Pattern NUMBER = Pattern.compile("(?U)\\b\\d+\\b");
    private static final Pattern LIST = Pattern.compile("(?<=: |-> )[^:>]+ \\+ [^:>]+?(?= ->| when | on |$)");
    private static final Set<String> FIXED_WORDS = Set.of(
            ("module configuration extends initial switch when keep all input output event condition or and not place "
                            + "transition on inf instance connect remove disconnect invariant firing timing single concurrent windows earliest "
                            + "property AG EF live leads to within allow in deny deadlock never_fires unconnected_input switch_only")
                    .split(" "));
    private static final List<List<String>> REPLACEMENTS = List.of(
            List.of(" and ", " or "),
            List.of(" or ", " and "),
            List.of("not ", ""),
            List.of(" when ", " when not "),
            List.of("inf]", "5]"),
            List.of(" keep all", ""),
            List.of(" < ", " >= "),
            List.of(" <= ", " < "),
            List.of("^connect .*", ""));

    private DraftEdits() {}

    static List<Section> renamed(List<Section> sections, Dice dice) {
        Map<String, String> names = new HashMap<>();
        UnaryOperator<String> rename = line -> WORD.matcher(line)
                .replaceAll(match -> FIXED_WORDS.contains(match.group())
                        ? match.group()
                        : names.computeIfAbsent(
                                match.group(),
                                _ -> dice.of("a", "Z", "_", "é", "ж", "站") + dice.between(0, 999) + "_"
                                        + names.size()));
        return sections.stream()
                .map(section -> new Section(
                        rename.apply(section.header()),
                        section.members().stream().map(rename).toList()))
                .toList();
    }

    static List<Section> reordered(List<Section> sections, Dice dice) {
        UnaryOperator<String> shuffleArcs = line -> !line.startsWith("transition ")
                ? line
                : LIST.matcher(line)
                        .replaceAll(match -> String.join(
                                " + ", dice.shuffled(List.of(match.group().split(" \\+ ")))));
        return dice.shuffled(sections).stream()
                .map(section -> new Section(
                        section.header(),
                        dice.shuffled(section.members()).stream()
                                .map(shuffleArcs)
                                .toList()))
                .toList();
    }

    /** Alters one line. The result may be invalid, or mean the same. */
    static List<Section> changed(List<Section> sections, Dice dice) {
        List<Section> edited = new ArrayList<>(sections);
        if (dice.chance(0.02)) {
            Section rule = new Section(dice.of("firing concurrent", "timing earliest"));
            if (!edited.remove(rule)) {
                edited.add(rule);
            }
            return edited;
        }
        int index = dice.between(0, sections.size() - 1);
        Section section = sections.get(index);
        List<String> members = new ArrayList<>(section.members());
        if (members.isEmpty()) {
            edited.set(index, new Section(changed(section.header(), dice)));
        } else {
            int line = dice.between(0, members.size() - 1);
            members.set(line, changed(members.get(line), dice));
            edited.set(index, new Section(section.header(), members));
        }
        return edited;
    }

    private static String changed(String line, Dice dice) {
        if (dice.chance(0.3)) {
            return NUMBER.matcher(line)
                    .replaceFirst(match -> String.valueOf(Long.parseLong(match.group()) + dice.of(List.of(-1, 1))));
        }
        List<String> replacement = dice.of(REPLACEMENTS);
        return line.replaceFirst(replacement.getFirst(), replacement.getLast());
    }
}
