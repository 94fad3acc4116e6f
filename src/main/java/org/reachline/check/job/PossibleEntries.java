package org.reachline.check.job;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Where each group of configurations may be entered, for all that a job knows. It only shrinks: an exit that was not met from all the
 * entries that its group may have is never taken, which rules out more. Not thread-safe.
 */
final class PossibleEntries {
    private final KeepGroups groups;
    private final Confirmations confirmations;
    private final BitSet neverTaken = new BitSet();

    /** These are not ruled out yet, because their groups may have further entries. */
    private final List<UnmetExits> unmet = new ArrayList<>();

    private Map<Integer, Set<Integer>> byGroup;

    private record UnmetExits(ModelPart part, Set<Integer> exits) {}

    PossibleEntries(KeepGroups groups, Confirmations confirmations) {
        this.groups = groups;
        this.confirmations = confirmations;
        byGroup = groups.possibleEntries(neverTaken);
    }

    /** Leaves out the groups that are never entered. */
    Map<Integer, Set<Integer>> byGroup() {
        return byGroup;
    }

    /** Takes a complete answer. An exit to a confirmed entry is left aside, since ruling it out would rule out no entry. */
    void add(PartAnswer answer) {
        Set<Integer> exits = groups.exitsFrom(answer.part().configurations());
        answer.exits().forEach(exit -> exits.remove(exit.goal().index()));
        unmet.add(new UnmetExits(
                answer.part(),
                Sets.filter(exits, exit -> !confirmations.entries().contains(groups.target(exit)))));
    }

    void ruleOutExits() {
        unmet.removeIf(ofPart -> ofPart.exits().isEmpty());
        while (unmet.removeIf(this::rulesOut)) {
            byGroup = groups.possibleEntries(neverTaken);
        }
    }

    private boolean rulesOut(UnmetExits ofPart) {
        Set<Integer> entries =
                byGroup.get(groups.of(ofPart.part().configurations().getFirst()));
        boolean coversGroup = entries == null || ofPart.part().entries().containsAll(entries);
        if (coversGroup) {
            ofPart.exits().forEach(neverTaken::set);
        }
        return coversGroup;
    }
}
