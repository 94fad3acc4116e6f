package org.reachline.model.language;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableTable;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.collect.Table;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.reachline.model.ReactionNames;
import org.reachline.model.language.diagnostic.Excerpts;
import org.reachline.model.language.text.Definition;
import org.reachline.model.language.text.Definitions;

/**
 * How one valid model's text differs from another's. Comments, layout, order and the split into files do not count.
 *
 * @param modules the modules and configurations that were added, removed or changed in meaning, sorted. One whose
 *     places, transitions or parameters were only renamed is not among them.
 * @param descriptions a line for each statement that differs, up to a limit
 */
public record Edits(List<String> modules, List<String> descriptions) {
    private static final int MOST_DESCRIPTIONS = 40;
    private static final String KEEP = " keep ";
    private static final String BY_CLOCK = " restarting changed clocks";
    private static final Pattern BOUNDS = Pattern.compile(" (after|within) ");
    /** One of the switches that a statement stands for, with its ends if they follow. */
    private static final Pattern ONE_OF_SWITCHES =
            Pattern.compile("(?<array>switch [^\\s\\[]++)\\[\\S*](?:(?<urgency> \\(urgent\\))? : \\S++ -> \\S++)?");

    private static final int LONGEST_DESCRIPTION = 400;

    public static Edits between(Definitions before, Definitions after) {
        return between(before, after, MOST_DESCRIPTIONS);
    }

    /** Like {@link #between(Definitions, Definitions)}, but with every description. */
    public static Edits allBetween(Definitions before, Definitions after) {
        return between(before, after, Integer.MAX_VALUE);
    }

    /** Returns these edits as what follows some earlier ones, of which a limited number is told. */
    public Edits after(List<String> earlier) {
        return new Edits(
                modules,
                Stream.concat(shortened(earlier, MOST_DESCRIPTIONS).stream(), descriptions.stream())
                        .toList());
    }

    private static Edits between(Definitions before, Definitions after, int mostDescriptions) {
        Table<String, String, String> renames = HashBasedTable.create();
        before.blocks()
                .forEach((title, was) -> renames.putAll(
                        renames(title.name(), was, after.blocks().getOrDefault(title, Definition.ABSENT))));
        SortedSet<String> modules = new TreeSet<>();
        List<String> lines = new ArrayList<>();
        // The configurations of an array share their text, so one edit to it is told once. The key is the array and the
        // edit.
        ListMultimap<Map.Entry<String, String>, String> inArrays =
                MultimapBuilder.linkedHashKeys().arrayListValues().build();
        for (Definitions.Title title :
                Sets.union(after.blocks().keySet(), before.blocks().keySet())) {
            Definition was = before.blocks().get(title);
            Definition is = after.blocks().get(title);
            if (was == null || is == null) {
                modules.add(title.name());
                lines.add((was == null ? "added " : "removed ") + title.keyword() + " " + title.name());
                continue;
            }
            boolean isChanged = differingStatements(was, renames, is) > 0;
            if (isChanged) {
                modules.add(title.name());
            }
            Set<String> reactions = reactionsOf(is);
            if (!reactions.isEmpty()) {
                Set<String> earlier = reactionsOf(was);
                Sets.difference(reactions, earlier)
                        .forEach(story -> lines.add(title.name() + ": added the reaction " + story));
                Sets.difference(earlier, reactions)
                        .forEach(story -> lines.add(title.name() + ": removed the reaction " + story));
                if (reactions.equals(earlier) && isChanged) {
                    lines.add(title.name() + ": changed its function blocks");
                }
                continue;
            }
            was.localNames().stream()
                    .filter(name -> renames.contains(title.name(), name))
                    .forEach(name ->
                            lines.add(title.name() + ": renamed " + name + " to " + renames.get(title.name(), name)));
            for (String change : isChanged ? changes(was, renames, is) : List.<String>of()) {
                int bracket = title.name().indexOf('[');
                if (title.keyword().equals("configuration") && bracket >= 0) {
                    inArrays.put(Map.entry(title.name().substring(0, bracket), change), title.name());
                } else {
                    lines.add(title.name() + ": " + change);
                }
            }
        }
        Multimaps.asMap(inArrays)
                .forEach((edit, names) -> lines.add(names.getFirst()
                        + (names.size() == 1 ? "" : " and " + (names.size() - 1) + " more") + ": " + edit.getValue()));
        lines.addAll(eachSwitchOnce(changes(before.outside(), renames, after.outside())));
        return new Edits(List.copyOf(modules), shortened(lines, mostDescriptions));
    }

    /** One statement may make a switch for each pair of modes. An edit that they share is told under the first. */
    private static List<String> eachSwitchOnce(List<String> changes) {
        return Multimaps.asMap(Multimaps.index(
                        changes, change -> ONE_OF_SWITCHES.matcher(change).replaceAll("${array}${urgency}")))
                .values()
                .stream()
                .map(alike -> alike.size() == 1
                        ? alike.getFirst()
                        : alike.getFirst().replaceFirst("switch \\S*]", "$0 and " + (alike.size() - 1) + " more"))
                .toList();
    }

    /** Returns the stories of a module that was made from function blocks. Its statements would tell the user nothing. */
    private static Set<String> reactionsOf(Definition module) {
        return module.localNames().stream()
                .flatMap(name -> ReactionNames.told("module." + name).stream())
                .map(ReactionNames.Told::story)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** Pairs the names that went with those that came, if they are as many. That is a guess, which is kept if it explains more. */
    private static Table<String, String, String> renames(String module, Definition was, Definition is) {
        List<String> went = without(was.localNames(), is.localNames());
        List<String> came = without(is.localNames(), was.localNames());
        Table<String, String, String> none = ImmutableTable.of();
        if (went.isEmpty() || went.size() != came.size()) {
            return none;
        }
        Table<String, String, String> renames = HashBasedTable.create();
        Streams.forEachPair(went.stream(), came.stream(), renames.row(module)::put);
        int left = differingStatements(was, renames, is);
        return left == 0 || left + renames.size() < differingStatements(was, none, is) ? renames : none;
    }

    private static List<String> without(List<String> names, List<String> others) {
        return List.copyOf(Sets.difference(new LinkedHashSet<>(names), Set.copyOf(others)));
    }

    private static MapDifference<String, String> difference(
            Definition was, Table<String, String, String> renames, Definition is) {
        return Maps.difference(was.statements().apply(renames), is.statements().apply(ImmutableTable.of()));
    }

    private static int differingStatements(Definition was, Table<String, String, String> renames, Definition is) {
        MapDifference<String, String> difference = difference(was, renames, is);
        return difference.entriesDiffering().size()
                + difference.entriesOnlyOnLeft().size()
                + difference.entriesOnlyOnRight().size();
    }

    /** A statement that has the same times in another unit is not told. */
    private static List<String> changes(Definition was, Table<String, String, String> renames, Definition is) {
        MapDifference<String, String> difference = difference(was, renames, is);
        Map<String, String> before = was.forReaders().apply(renames);
        Map<String, String> after = is.forReaders().apply(ImmutableTable.of());
        List<String> changes = new ArrayList<>();
        for (String start : difference.entriesDiffering().keySet()) {
            String earlier = requireNonNull(before.get(start));
            String later = requireNonNull(after.get(start));
            if (!earlier.equals(later)) {
                changes.add(change(start, earlier, later));
            }
        }
        difference.entriesOnlyOnLeft().keySet().forEach(start -> changes.add("removed " + start + before.get(start)));
        difference.entriesOnlyOnRight().keySet().forEach(start -> changes.add("added " + start + after.get(start)));
        return changes;
    }

    /** A formula may be long, and a switch may keep dozens of instances. So a changed bound, or such a list, is told alone. */
    private static String change(String start, String was, String is) {
        Matcher bounds = BOUNDS.matcher(was);
        if (start.startsWith("property ") && bounds.find() && is.startsWith(was.substring(0, bounds.end()))) {
            return "changed " + start + " from" + was.substring(bounds.start()) + " to" + is.substring(bounds.start());
        }
        int keep = was.lastIndexOf(KEEP) + KEEP.length();
        if (!start.startsWith("switch ")
                || keep < KEEP.length()
                || !is.startsWith(was.substring(0, keep))
                || was.endsWith(KEEP + "all")
                || is.endsWith(KEEP + "all")
                || was.endsWith(BY_CLOCK)
                || is.endsWith(BY_CLOCK)) {
            return "changed " + start + was + " to " + start + is;
        }
        List<String> before = Splitter.on(", ").splitToList(was.substring(keep));
        List<String> after = Splitter.on(", ").splitToList(is.substring(keep));
        return Stream.concat(
                        without(before, after).stream().map("no longer keeps "::concat),
                        without(after, before).stream().map("now keeps "::concat))
                .collect(Collectors.joining(", ", "changed " + start + ": it ", ""));
    }

    private static List<String> shortened(List<String> lines, int most) {
        Stream<String> first = lines.stream().limit(most).map(line -> Excerpts.of(line, LONGEST_DESCRIPTION));
        int rest = lines.size() - most;
        return Stream.concat(first, rest > 0 ? Stream.of("and " + rest + " more") : Stream.empty())
                .toList();
    }
}
