package org.reachline.model.canonical;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.reachline.model.Claim;
import org.reachline.model.ClaimScope;
import org.reachline.model.StateFormula;
import org.reachline.model.canonical.TaskOrder.NetOrder;
import org.reachline.platform.store.NumberReader;
import org.reachline.platform.store.NumberWriter;

/** Writes and reads a task's claims. */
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
        FREE
    }

    private static final List<Kind> KINDS = List.of(Kind.values());

    private static final List<Claim.Fault> FAULTS = List.of(Claim.Fault.values());

    private static final List<ClaimScope.Presence> PRESENCES = List.of(ClaimScope.Presence.values());

    private ClaimFormat() {}

    static void write(Claim claim, TaskOrder order, NumberWriter out) {
        switch (claim) {
            case Claim.Holds holds -> {
                write(Kind.HOLDS, List.of(holds.formula(), holds.premise()), order, out);
                write(holds.scope(), order, out);
            }
            case Claim.LeadsTo leads -> {
                write(Kind.LEADS_TO, List.of(leads.trigger(), leads.response()), order, out);
                out.write(leads.least() + 1).write(leads.limit());
                write(leads.scope(), order, out);
            }
            case Claim.Count count -> {
                write(Kind.COUNT, List.of(count.formula()), order, out);
                write(count.scope(), order, out);
            }
            case Claim.Free free -> {
                write(Kind.FREE, List.of(free.among(), free.ends()), order, out);
                out.write(FAULTS.indexOf(free.fault()));
            }
            case Claim.Bound bound ->
                writeEach(
                        Kind.BOUND,
                        bound.sums(),
                        order,
                        out,
                        (sum, net) -> TaskWriter.writeSum(sum, net.places(), out));
        }
    }

    static Claim read(NumberReader in) {
        Kind kind = KINDS.get(in.readInt());
        if (kind == Kind.BOUND) {
            return new Claim.Bound(in.readList(() -> TaskReader.readSum(in)));
        }
        List<StateFormula> operands = in.readList(() -> readFormula(in));
        return switch (kind) {
            case HOLDS -> new Claim.Holds(operands.getFirst(), operands.getLast(), readScope(in));
            case LEADS_TO ->
                new Claim.LeadsTo(
                        operands.getFirst(), operands.getLast(), in.readLong() - 1, in.readLong(), readScope(in));
            case COUNT -> new Claim.Count(operands.getFirst(), readScope(in));
            case FREE -> new Claim.Free(FAULTS.get(in.readInt()), operands.getFirst(), operands.getLast());
            default -> throw new IllegalArgumentException("a claim of the kind " + kind);
        };
    }

    /** Returns bytes that are equal for two written claims if the same search judges both, as it does whatever a wait's bounds are. */
    static byte[] withoutBounds(byte[] claim) {
        NumberReader in = new NumberReader(claim);
        if (KINDS.get(in.readInt()) != Kind.LEADS_TO) {
            return claim;
        }
        var _ = in.readList(() -> readFormula(in));
        byte[] formulas = Arrays.copyOf(claim, in.position());
        byte[] asksForLeast = {(byte) Long.signum(in.readLong())};
        var _ = in.readLong();
        return Bytes.concat(formulas, asksForLeast, Arrays.copyOfRange(claim, in.position(), claim.length));
    }

    private static void write(ClaimScope scope, TaskOrder order, NumberWriter out) {
        List<ClaimScope.Presence> presence =
                scope.isLocal() ? order.configurations().reorder(scope.presence()) : List.of();
        out.writeList(presence.stream().mapToInt(PRESENCES::indexOf).toArray())
                .writeUnordered(scope.fair(), (steps, part) -> write(steps, order, part))
                .writeUnordered(scope.rare(), (steps, part) -> write(steps, order, part))
                .write(scope.progressing() ? 1 : 0);
    }

    private static ClaimScope readScope(NumberReader in) {
        return new ClaimScope(
                in.readList(() -> PRESENCES.get(in.readInt())),
                in.readList(() -> (StateFormula.Fires) readFormula(in)),
                in.readList(() -> (StateFormula.Fires) readFormula(in)),
                in.readInt() == 1);
    }

    private static void write(StateFormula formula, TaskOrder order, NumberWriter out) {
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
            case StateFormula.Deadlock _ -> write(Kind.DEADLOCK, List.of(), order, out);
            case StateFormula.Not not -> write(Kind.NOT, List.of(not.operand()), order, out);
            case StateFormula.And and ->
                out.write(KINDS.indexOf(Kind.AND))
                        .writeUnordered(and.operands(), (operand, part) -> write(operand, order, part));
            case StateFormula.ExistsNext next -> write(Kind.EXISTS_NEXT, List.of(next.operand()), order, out);
            case StateFormula.ExistsUntil until ->
                write(Kind.EXISTS_UNTIL, List.of(until.through(), until.goal()), order, out);
            case StateFormula.AllUntil until ->
                write(Kind.ALL_UNTIL, List.of(until.through(), until.goal()), order, out);
        }
    }

    private static StateFormula readFormula(NumberReader in) {
        Kind kind = KINDS.get(in.readInt());
        if (kind == Kind.MARKING) {
            return new StateFormula.Marking(in.readList(() -> TaskReader.readFormula(in)));
        } else if (kind == Kind.FIRES) {
            return new StateFormula.Fires(in.readList(() -> in.readList(in::readInt)));
        }
        List<StateFormula> operands = in.readList(() -> readFormula(in));
        return switch (kind) {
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
        out.write(KINDS.indexOf(kind)).write(operands.size());
        operands.forEach(operand -> write(operand, order, out));
    }

    /** Writes one item for each configuration. */
    private static <T> void writeEach(
            Kind kind, List<T> items, TaskOrder order, NumberWriter out, BiConsumer<T, NetOrder> writeItem) {
        out.write(KINDS.indexOf(kind)).write(items.size());
        for (int original : order.configurations().originals()) {
            writeItem.accept(items.get(original), order.nets().get(original));
        }
    }
}
