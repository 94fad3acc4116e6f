package org.reachline.model.canonical;

import java.util.List;
import java.util.function.BiConsumer;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.StateFormula;
import org.reachline.model.canonical.TaskOrder.NetOrder;
import org.reachline.platform.memory.JobBudget;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/** The codes of a task's claims, and the bytes of their formulas. */
final class ClaimFormat {
    /** Each is written as its ordinal. Their names colour the vertices of a {@link ClaimGraph}. */
    enum Kind {
        HOLDS,
        LEADS_TO,
        COUNT,
        BOUND,
        MARKING,
        FIRES,
        DEADLOCK,
        NOT,
        AND,
        EXISTS_NEXT,
        EXISTS_UNTIL,
        ALL_UNTIL,
        FREE,
        FIRES_UNLESS;

        NumberWriter write(NumberWriter out) {
            return out.write(KINDS.indexOf(this));
        }

        static Kind read(NumberReader in) {
            return KINDS.get(in.readInt());
        }
    }

    private static final List<Kind> KINDS = List.of(Kind.values());

    static final List<Claim.Fault> FAULTS = List.of(Claim.Fault.values());

    static final List<ClaimScope.Presence> PRESENCES = List.of(ClaimScope.Presence.values());

    private ClaimFormat() {}

    static void write(StateFormula formula, TaskOrder order, NumberWriter out) {
        switch (formula) {
            case StateFormula.Marking marking ->
                writeEach(
                        Kind.MARKING,
                        marking.formulas(),
                        order,
                        out,
                        (own, net) -> TaskWriter.writeFormula(own, net.places(), out));
            case StateFormula.Fires fires ->
                writeEach(
                        Kind.FIRES,
                        fires.transitions(),
                        order,
                        out,
                        (own, net) -> out.writeList(TaskWriter.sorted(own, net.transitions())));
            case StateFormula.FiresUnless either ->
                write(Kind.FIRES_UNLESS, List.of(either.steps(), either.excuse()), order, out);
            case StateFormula.Deadlock _ -> write(Kind.DEADLOCK, List.of(), order, out);
            case StateFormula.Not not -> write(Kind.NOT, List.of(not.operand()), order, out);
            case StateFormula.And and ->
                Kind.AND.write(out).writeUnordered(and.operands(), (operand, part) -> write(operand, order, part));
            case StateFormula.ExistsNext next -> write(Kind.EXISTS_NEXT, List.of(next.operand()), order, out);
            case StateFormula.ExistsUntil until ->
                write(Kind.EXISTS_UNTIL, List.of(until.through(), until.goal()), order, out);
            case StateFormula.AllUntil until ->
                write(Kind.ALL_UNTIL, List.of(until.through(), until.goal()), order, out);
        }
    }

    static StateFormula readFormula(NumberReader in) {
        JobBudget.spend(1);
        Kind kind = Kind.read(in);
        if (kind == Kind.MARKING) {
            return new StateFormula.Marking(in.readList(() -> TaskReader.readFormula(in)));
        } else if (kind == Kind.FIRES) {
            return new StateFormula.Fires(in.readList(() -> in.readList(in::readInt)));
        }
        List<StateFormula> operands = in.readList(() -> readFormula(in));
        return switch (kind) {
            case FIRES_UNLESS ->
                new StateFormula.FiresUnless(
                        (StateFormula.Fires) operands.getFirst(), (StateFormula.Marking) operands.getLast());
            case DEADLOCK -> new StateFormula.Deadlock();
            case NOT -> new StateFormula.Not(operands.getFirst());
            case AND -> new StateFormula.And(operands);
            case EXISTS_NEXT -> new StateFormula.ExistsNext(operands.getFirst());
            case EXISTS_UNTIL -> new StateFormula.ExistsUntil(operands.getFirst(), operands.getLast());
            case ALL_UNTIL -> new StateFormula.AllUntil(operands.getFirst(), operands.getLast());
            default -> throw new IllegalArgumentException("a formula of the kind " + kind);
        };
    }

    private static void write(Kind kind, List<StateFormula> operands, TaskOrder order, NumberWriter out) {
        kind.write(out).write(operands.size());
        operands.forEach(operand -> write(operand, order, out));
    }

    /** Writes one item for each configuration. */
    static <T> void writeEach(
            Kind kind, List<T> items, TaskOrder order, NumberWriter out, BiConsumer<T, NetOrder> writeItem) {
        kind.write(out).write(items.size());
        for (int original : order.configurations().originals()) {
            writeItem.accept(items.get(original), order.nets().get(original));
        }
    }
}
