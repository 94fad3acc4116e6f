package org.reachline.model.canonical;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.reachline.model.Configuration;
import org.reachline.model.Formula;
import org.reachline.model.Instance;
import org.reachline.model.Invariant;
import org.reachline.model.Model;
import org.reachline.model.Rules;
import org.reachline.model.Switch;
import org.reachline.model.TokenCondition;
import org.reachline.model.Transition;
import org.reachline.model.canonical.TaskOrder.NetOrder;
import org.reachline.model.task.Task;
import org.reachline.platform.store.NumberWriter;

/** Writes a task in a given order, with no names or claims. {@link TaskReader} reads the same fields in the same order. */
final class TaskWriter {
    /**
     * Changes whenever the bytes of a task or their meaning do, and whenever a wrong answer is corrected: results and
     * checkpoints are kept under these bytes.
     */
    static final int FORMAT_VERSION = 6;

    static final int NOT = 0;
    static final int AND = 1;
    static final int OR = 2;
    static final int COMPARISON = 3;

    /** Each value is written as its index in these lists. */
    static final List<Formula.Relation> RELATIONS = List.of(Formula.Relation.values());

    static final List<Rules.Firing> FIRINGS = List.of(Rules.Firing.values());
    static final List<Rules.Timing> TIMINGS = List.of(Rules.Timing.values());

    private TaskWriter() {}

    static byte[] write(Task task, TaskOrder order) {
        Model model = task.model();
        NumberWriter out = new NumberWriter()
                .write(FORMAT_VERSION)
                .write(FIRINGS.indexOf(model.rules().firing()))
                .write(TIMINGS.indexOf(model.rules().timing()))
                .write(task.seeksStandstill())
                .write(task.seeksTimeLock())
                .writeList(sorted(task.entries(), order.configurations()))
                .write(model.configurations().size());
        for (int index : order.configurations().originals()) {
            writeConfiguration(model.configurations().get(index), order.nets().get(index), out);
        }
        out.write(model.switches().size());
        long[] scratch = new long
                [model.switches().stream()
                        .mapToInt(change -> change.kept().size())
                        .max()
                        .orElse(0)];
        order.switches().reorder(model.switches()).forEach(change -> writeSwitch(change, order, scratch, out));
        return out.toBytes();
    }

    static int code(Formula.Relation relation) {
        return RELATIONS.indexOf(relation);
    }

    static boolean commutes(Formula.Relation relation) {
        return relation == Formula.Relation.EQUAL || relation == Formula.Relation.UNEQUAL;
    }

    static boolean needsAllOfSeveral(Transition transition) {
        return transition.needsAllTriggers() && transition.triggers().size() > 1;
    }

    private static void writeConfiguration(Configuration configuration, NetOrder order, NumberWriter out) {
        out.write(configuration.places().size());
        order.places().reorder(configuration.places()).forEach(place -> out.write(place.tokens()));
        out.write(configuration.transitions().size());
        order.transitions().reorder(configuration.transitions()).forEach(next -> writeTransition(next, order, out));
        out.write(configuration.invariants().size());
        for (Invariant invariant : order.invariants().reorder(configuration.invariants())) {
            writeFormula(invariant.formula(), order.places(), out);
        }
        out.write(configuration.instances().size());
        for (Instance instance : order.instances()) {
            out.write(instance.places().size())
                    .write(instance.transitions().size())
                    .write(instance.children().size());
        }
    }

    private static void writeTransition(Transition transition, NetOrder order, NumberWriter out) {
        Permutation places = order.places();
        out.writeUnordered(
                        transition.takes(),
                        (take, part) -> part.write(places.canonical(take.place()))
                                .write(take.weight())
                                .write(take.earliest())
                                .write(take.hasDeadline() ? take.latest() + 1 : 0))
                .writeUnordered(
                        transition.puts(),
                        (put, part) -> part.write(places.canonical(put.place())).write(put.weight()))
                .writeUnordered(transition.guard(), (condition, part) -> writeCondition(condition, places, part))
                .writeUnordered(
                        transition.triggers(), (drivers, part) -> part.writeList(sorted(drivers, order.transitions())))
                .write(needsAllOfSeveral(transition))
                .write(transition.anytime());
    }

    /** A junction starts with 0, a test without a place with 1, and any other test with 2 more than its place. */
    private static void writeCondition(TokenCondition condition, Permutation places, NumberWriter out) {
        switch (condition) {
            case Transition.Test test ->
                out.write(test.place() == Transition.Test.NO_PLACE ? 1 : places.canonical(test.place()) + 2)
                        .write(test.threshold())
                        .write(test.atLeast());
            case TokenCondition.Junction junction ->
                out.write(0)
                        .write(junction.needsAll())
                        .writeUnordered(junction.operands(), (operand, part) -> writeCondition(operand, places, part));
        }
    }

    private static void writeSwitch(Switch change, TaskOrder order, long[] scratch, NumberWriter out) {
        Permutation sourcePlaces = order.nets().get(change.source()).places();
        out.write(order.configurations().canonical(change.source()))
                .write(
                        change.target() == Switch.OUTSIDE
                                ? 0
                                : order.configurations().canonical(change.target()) + 1);
        writeFormula(change.guard(), sourcePlaces, out);
        out.write(change.kept().size());
        if (!change.kept().isEmpty()) {
            writeKept(
                    change.kept(),
                    sourcePlaces,
                    order.nets().get(change.target()).places(),
                    scratch,
                    out);
        }
        out.write(change.urgent()).write(change.deadEnd());
    }

    /** Sorts them as numbers, since a task may keep millions. */
    private static void writeKept(
            List<Switch.KeptPlace> kept, Permutation sources, Permutation targets, long[] scratch, NumberWriter out) {
        int count = 0;
        for (Switch.KeptPlace place : kept) {
            scratch[count++] = (long) sources.canonical(place.source()) << Integer.SIZE
                    | (long) targets.canonical(place.target()) << 1
                    | (place.keepsClock() ? 1 : 0);
        }
        Arrays.sort(scratch, 0, count);
        for (int index = 0; index < count; index++) {
            out.write(scratch[index] >>> Integer.SIZE)
                    .write((int) scratch[index] >>> 1)
                    .write(scratch[index] & 1);
        }
    }

    static void writeFormula(Formula formula, Permutation places, NumberWriter out) {
        BiConsumer<Formula, NumberWriter> writeOperand = (operand, part) -> writeFormula(operand, places, part);
        switch (formula) {
            case Formula.Not not -> writeOperand.accept(not.operand(), out.write(NOT));
            case Formula.And and -> out.write(AND).writeUnordered(and.operands(), writeOperand);
            case Formula.Or or -> out.write(OR).writeUnordered(or.operands(), writeOperand);
            case Formula.Comparison comparison -> writeComparison(comparison, places, out.write(COMPARISON));
        }
    }

    private static void writeComparison(Formula.Comparison comparison, Permutation places, NumberWriter out) {
        BiConsumer<Formula.Sum, NumberWriter> writeSum = (sum, part) -> writeSum(sum, places, part);
        List<Formula.Sum> sides = List.of(comparison.left(), comparison.right());
        out.write(code(comparison.relation()));
        if (commutes(comparison.relation())) {
            out.writeUnordered(sides, writeSum);
        } else {
            out.write(sides.size());
            sides.forEach(side -> writeSum.accept(side, out));
        }
    }

    static void writeSum(Formula.Sum sum, Permutation places, NumberWriter out) {
        out.write(sum.constant()).writeList(sorted(sum.places(), places));
    }

    static int[] sorted(List<Integer> items, Permutation permutation) {
        int[] canonicals = new int[items.size()];
        Arrays.setAll(canonicals, index -> permutation.canonical(items.get(index)));
        Arrays.sort(canonicals);
        return canonicals;
    }
}
