package org.reachline.check.job;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.reachline.model.Model;
import org.reachline.model.task.Witness;
import org.reachline.semantics.interpreter.Interpreter;

/**
 * Which entries a job knows to be reachable, from the answers so far and from probes. Not thread-safe.
 *
 * <p>A confirmed entry is probed for two reasons. If its group has unconfirmed entries too, a way out and back in saves
 * answering the group once without them and once with. If its group's answer takes a while, a way out lets the groups
 * behind it start at once. Such an <em>early</em> exit depends on what is stored, so the answer's own exit takes its place
 * in counterexamples.
 */
final class Confirmations {
    private final KeepGroups groups;
    private final ExitProbe probe;
    private final TraceBudget traces;
    private final Routes routes;
    private final Routes withoutEarlyExits;
    private final Map<Integer, Set<Integer>> byGroup = new LinkedHashMap<>();
    private final Queue<Integer> toConsider = new ArrayDeque<>();
    private final Set<Integer> probed = new HashSet<>();
    private final Set<Integer> slowEntries = new HashSet<>();

    Confirmations(Model model, KeepGroups groups, Interpreter interpreter, TraceBudget traces) {
        this.groups = groups;
        this.traces = traces;
        probe = new ExitProbe(model, groups, interpreter);
        routes = new Routes(model);
        withoutEarlyExits = new Routes(model);
        confirm(model.initial());
    }

    Set<Integer> entries() {
        return routes.confirmed();
    }

    /** Returns the confirmed entries of each group that has any. The sets grow, and the caller must not change them. */
    Map<Integer, Set<Integer>> byGroup() {
        return byGroup;
    }

    /** Whether some entries are confirmed also without the early exits. */
    boolean areSettled(Collection<Integer> entries) {
        return withoutEarlyExits.confirmed().containsAll(entries);
    }

    /** Returns routes to some confirmed entries. */
    Routes routesTo(Collection<Integer> entries) {
        return areSettled(entries) ? withoutEarlyExits : routes;
    }

    void add(Witness exit) {
        var _ = withoutEarlyExits.add(exit);
        addEarly(exit);
    }

    /** Notes that the answer for some entries takes a while. */
    void awaits(Set<Integer> entries) {
        slowEntries.addAll(entries);
        entries.stream().filter(entries()::contains).forEach(toConsider::add);
    }

    void stopsAwaiting(Set<Integer> entries) {
        entries.forEach(slowEntries::remove);
    }

    /** Probes wherever that is worth it, given the entries that each group may have. */
    void probe(Map<Integer, Set<Integer>> possible) {
        while (!toConsider.isEmpty()) {
            int entry = toConsider.remove();
            boolean hasUnconfirmed =
                    requireNonNull(byGroup.get(groups.of(entry))).size()
                            < requireNonNull(possible.get(groups.of(entry))).size();
            if ((hasUnconfirmed || slowEntries.contains(entry)) && probed.add(entry)) {
                probe.search(entry, entries()).stream()
                        .map(traces::admit)
                        .forEach(hasUnconfirmed ? this::add : this::addEarly);
            }
        }
    }

    private void addEarly(Witness exit) {
        routes.add(exit).forEach(this::confirm);
    }

    private void confirm(int entry) {
        byGroup.computeIfAbsent(groups.of(entry), _ -> new HashSet<>()).add(entry);
        toConsider.add(entry);
    }
}
