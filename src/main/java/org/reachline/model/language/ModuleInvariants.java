package org.reachline.model.language;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import java.util.Map;
import java.util.Set;
import org.reachline.model.language.text.Definition;
import org.reachline.model.language.text.Definitions;
import org.reachline.model.language.text.Definitions.Title;

/**
 * What has become of the invariants of an old model's modules, by the modules of a revision.
 *
 * @param formerNames the old module of its name, or else those that are gone and had members of the same names
 * @param lost the names of those modules' invariants that none of its own spells
 */
public record ModuleInvariants(
        ImmutableSetMultimap<String, String> formerNames, ImmutableSetMultimap<String, String> lost) {
    static final ModuleInvariants UNCHANGED =
            new ModuleInvariants(ImmutableSetMultimap.of(), ImmutableSetMultimap.of());

    private static final String INVARIANT = "invariant ";

    /** Takes the new names of each block's places and parameters. */
    static ModuleInvariants between(Definitions before, Definitions after, Map<Title, Map<String, String>> renames) {
        Map<Title, Definition> old = modules(before);
        Map<Title, Definition> revised = modules(after);
        SetMultimap<Set<String>, Title> goneByMembers = LinkedHashMultimap.create();
        Maps.filterKeys(old, title -> !revised.containsKey(title))
                .forEach((title, module) -> goneByMembers.put(members(module), title));
        ImmutableSetMultimap.Builder<String, String> formerNames = ImmutableSetMultimap.builder();
        ImmutableSetMultimap.Builder<String, String> lost = ImmutableSetMultimap.builder();
        revised.forEach((title, module) -> {
            Set<String> kept = Set.copyOf(invariants(module, Map.of()).values());
            for (Title former : old.containsKey(title) ? Set.of(title) : goneByMembers.get(members(module))) {
                formerNames.put(title.name(), former.name());
                Maps.filterValues(
                                invariants(
                                        old.getOrDefault(former, Definition.ABSENT),
                                        renames.getOrDefault(title, Map.of())),
                                formula -> !kept.contains(formula))
                        .keySet()
                        .forEach(start -> lost.put(title.name(), start.substring(INVARIANT.length())));
            }
        });
        return new ModuleInvariants(formerNames.build(), lost.build());
    }

    private static Map<Title, Definition> modules(Definitions definitions) {
        return Maps.filterKeys(definitions.blocks(), title -> title.keyword().equals("module"));
    }

    private static Set<String> members(Definition module) {
        return Set.copyOf(Maps.filterKeys(module.statements().apply(Map.of()), start -> !start.startsWith(INVARIANT))
                .keySet());
    }

    private static Map<String, String> invariants(Definition module, Map<String, String> renames) {
        return Maps.filterKeys(module.statements().apply(renames), start -> start.startsWith(INVARIANT));
    }
}
