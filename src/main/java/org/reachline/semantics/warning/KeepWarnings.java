package org.reachline.semantics.warning;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import java.util.List;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.language.text.UnkeptInstance;
import org.reachline.semantics.warning.Warning.Subject;

/** Words the warning {@code not_kept}. */
final class KeepWarnings {
    private KeepWarnings() {}

    /** Returns one for each switch, given the instances whose state is lost. */
    static List<Warning> of(Model model, List<UnkeptInstance> lost) {
        return Multimaps.asMap(Multimaps.index(lost, unkept -> unkept.change().name())).values().stream()
                .map(ofSwitch -> warning(model, ofSwitch))
                .toList();
    }

    static Subject subject(Model model, UnkeptInstance unkept) {
        return new Subject(
                unkept.instance() + " at " + unkept.change().name(),
                model.configurations().get(unkept.change().source()).name());
    }

    private static Warning warning(Model model, List<UnkeptInstance> lost) {
        Switch change = lost.getFirst().change();
        String them = lost.size() == 1 ? "it" : "them";
        return new Warning(
                Warning.Kind.NOT_KEPT,
                change.location(),
                "switch %s does not keep %s, and can restart %s away from the declared marking; name %3$s after 'keep', or guard the switch"
                        .formatted(
                                change.name(),
                                Phrases.list(Lists.transform(lost, UnkeptInstance::instance), "and"),
                                them),
                lost.stream().map(unkept -> subject(model, unkept)).toList());
    }
}
