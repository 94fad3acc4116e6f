package org.reachline.model.language.text;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.reachline.model.ClockUnit;
import org.reachline.model.language.diagnostic.Limit;
import org.reachline.model.language.diagnostic.LimitedTotal;
import org.reachline.model.language.diagnostic.ModelException;
import org.reachline.model.language.syntax.Arithmetic;
import org.reachline.model.language.syntax.Member;
import org.reachline.model.language.syntax.Name;
import org.reachline.model.language.syntax.Operand;

/** Checks each number with every argument that reaches it, also in modules that no configuration uses. */
final class NumberChecker {

    private final Namespace<MemberBlock> modules;
    private final @Nullable ClockUnit unit;
    private final Set<Use> checked = new HashSet<>();
    private final LimitedTotal budget = new LimitedTotal(Limit.ELEMENTS);

    private record Use(MemberBlock block, List<Integer> arguments, Constants constants) {
        int value(Operand number) {
            return block.value(number, arguments, constants);
        }
    }

    NumberChecker(Namespace<MemberBlock> modules, @Nullable ClockUnit unit) {
        this.modules = modules;
        this.unit = unit;
    }

    /** The block's nesting must be known to be finite and within the limit. */
    void check(MemberBlock block) {
        check(
                new Use(block, Collections.nCopies(block.parameters.size(), Arithmetic.UNKNOWN), block.constants),
                block.name);
    }

    private void check(Use use, Name user) {
        if (!checked.add(use)) {
            return;
        }
        MemberBlock block = use.block();
        budget.spend(block.ownElements(), user.location());
        try {
            checkOwnNumbers(use);
        } catch (ModelException fault) {
            throw user.equals(block.name)
                    ? fault
                    : new ModelException(fault, ", in instance " + user + " (" + user.location() + ")");
        }
        for (Member.Instance instance : block.instances.values()) {
            check(
                    new Use(
                            modules.get(instance.module()),
                            block.values(instance.arguments(), use.arguments(), use.constants()),
                            use.constants()),
                    instance.name());
        }
    }

    private void checkOwnNumbers(Use use) {
        MemberBlock block = use.block();
        for (Member.Transition transition : block.transitions.values()) {
            transition.takes().forEach(arc -> check(arc, use));
            transition.puts().forEach(arc -> check(arc, use));
            transition.guard().tests().forEach(test -> checkRange(test.threshold(), use));
        }
        block.places.values().forEach(place -> checkRange(place.tokens(), use));
        for (Member.Output output : block.outputs.values()) {
            if (output instanceof Member.ConditionOutput condition) {
                condition.value().tests().forEach(test -> checkRange(test.threshold(), use));
            }
        }
        for (Member.LocalProperty property : block.properties.values()) {
            checkRange(property.declared().least(), use);
            checkRange(property.declared().limit(), use);
        }
    }

    private void check(Member.Arc arc, Use use) {
        if (use.value(arc.weight()) == 0) {
            throw new ModelException(arc.weight().location(), "a weight must be at least 1, not 0");
        }
        int earliest = use.value(arc.earliest());
        int latest = arc.latest() == null ? Arithmetic.UNKNOWN : use.value(arc.latest());
        if (latest != Arithmetic.UNKNOWN && earliest > latest) {
            throw new ModelException(
                    arc.earliest().location(),
                    "the interval [%s, %s] ends before it starts"
                            .formatted(ClockUnit.format(earliest, unit), ClockUnit.format(latest, unit)));
        }
    }

    private static void checkRange(@Nullable Operand number, Use use) {
        if (number != null) {
            var _ = use.value(number);
        }
    }
}
