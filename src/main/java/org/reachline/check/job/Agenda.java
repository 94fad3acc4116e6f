package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.reachline.interpreter.Interpreter;
import org.reachline.model.Model;
import org.reachline.task.Witness;

/**
 * What one job knows of its model, and which tasks that calls for. It runs nothing itself. Not thread-safe.
 *
 * <p>A group is answered for all the entries that it may have, in the hope that other groups confirm them. The answer
 * counts only if they do. When that cannot be known without the group's own answer, it is answered for its confirmed
 * entries alone.
 */
final class Agenda {
    private final Model model;
    private final KeepGroups groups;
    private final Interpreter interpreter;
    private final Routes routes;

    /** By their entries, like everything else here that names a task. */
    private final Map<Set<Integer>, PartAnswer> answers = new LinkedHashMap<>();

    private final Map<Set<Integer>, String> failures = new LinkedHashMap<>();
    private final Set<Set<Integer>> narrowed = new HashSet<>();
    private final Set<Integer> probed = new HashSet<>();
    private final BitSet neverTaken = new BitSet();

    /** Complete answers whose unmet exits are not ruled out yet, because their groups may have further entries. */
    private final List<PartAnswer> withUnmetExits = new ArrayList<>();

    /** For each group that may be entered, where it may be. It only shrinks. */
    private Map<Integer, Set<Integer>> possible;

    /** A task to run; {@code needed} unless it is speculative. */
    record Item(Set<Integer> entries, boolean needed) {}

    Agenda(Model model) {
        this.model = model;
        groups = new KeepGroups(model);
        interpreter = new Interpreter(model);
        routes = new Routes(model);
        possible = groups.possibleEntries(neverTaken);
    }

    ModelPart cut(Set<Integer> entries) {
        return ModelPart.cut(model, groups, entries);
    }

    Counterexamples counterexamples() {
        return new Counterexamples(model, interpreter, routes);
    }

    void answered(PartAnswer answer) {
        answers.put(answer.part().entries(), answer);
        answer.exits().forEach(routes::add);
        if (answer.complete() && !unmetExits(answer).isEmpty()) {
            withUnmetExits.add(answer);
        }
    }

    void failed(ModelPart part, String error) {
        failures.put(part.entries(), error);
    }

    /** Returns the error of a task that the model is known to contain. */
    Optional<String> error() {
        return failures.entrySet().stream()
                .filter(failure -> routes.confirmed().containsAll(failure.getKey()))
                .map(Map.Entry::getValue)
                .findFirst();
    }

    /** Returns a deadlock or violation that is known to be reachable. */
    Optional<Witness> finding() {
        return answers.values().stream()
                .flatMap(PartAnswer::findings)
                .filter(finding -> routes.confirmed().contains(finding.entry()))
                .findFirst();
    }

    /** Returns the answers that together cover exactly the model's state graph, once there are such. */
    Optional<List<PartAnswer>> cover() {
        Collection<Set<Integer>> entered = groups.byGroup(routes.confirmed()).values();
        return entered.stream().allMatch(this::isAnswered)
                ? Optional.of(entered.stream().map(answers::get).toList())
                : Optional.empty();
    }

    /** Returns the tasks that should be under way now, needed ones first. Entries may get confirmed on the way. */
    List<Item> plan() {
        ruleOutExits();
        while (probeOne()) {
            // A probe may have confirmed entries that call for another.
        }
        List<Item> items = items();
        if (items.stream().noneMatch(Item::needed)) {
            narrowed.addAll(groups.byGroup(routes.confirmed()).values());
            items = items();
        }
        return items;
    }

    private List<Item> items() {
        Map<Integer, Set<Integer>> confirmed = groups.byGroup(routes.confirmed());
        List<Item> items = new ArrayList<>();
        possible.forEach((group, hoped) -> {
            Set<Integer> certain = confirmed.getOrDefault(group, Set.of());
            Set<Integer> entries = narrowed.contains(certain) && !isAnswered(certain) ? certain : hoped;
            if (!answers.containsKey(entries) && !failures.containsKey(entries)) {
                items.add(new Item(entries, entries.equals(certain)));
            }
        });
        items.sort(Comparator.comparing(item -> !item.needed()));
        return items;
    }

    private boolean isAnswered(Set<Integer> entries) {
        PartAnswer answer = answers.get(entries);
        return answer != null && answer.complete();
    }

    /** An exit that was not met from all the entries that its group may have is never taken, which rules out more. */
    private void ruleOutExits() {
        for (Iterator<PartAnswer> next = withUnmetExits.iterator(); next.hasNext(); ) {
            PartAnswer answer = next.next();
            Set<Integer> entries =
                    possible.get(groups.of(answer.part().configurations().getFirst()));
            if (entries == null || answer.part().entries().containsAll(entries)) {
                next.remove();
                unmetExits(answer).forEach(neverTaken::set);
                possible = groups.possibleEntries(neverTaken);
                next = withUnmetExits.iterator();
            }
        }
    }

    private Set<Integer> unmetExits(PartAnswer answer) {
        Set<Integer> unmet = groups.exitsFrom(answer.part().configurations());
        answer.exits().forEach(exit -> unmet.remove(exit.goal().index()));
        return unmet;
    }

    /** Probes from a confirmed entry of a group that has unconfirmed ones too. Returns false if none is left. */
    private boolean probeOne() {
        for (int entry : routes.confirmed()) {
            if (!routes.confirmed().containsAll(requireNonNull(possible.get(groups.of(entry)))) && probed.add(entry)) {
                Set<Integer> wanted = groups.exitsFrom(groups.closureWithinGroup(Set.of(entry)));
                wanted.removeIf(index -> routes.confirmed().contains(groups.target(index)));
                new ExitProbe(model, groups, interpreter).search(entry, wanted).forEach(routes::add);
                return true;
            }
        }
        return false;
    }
}
