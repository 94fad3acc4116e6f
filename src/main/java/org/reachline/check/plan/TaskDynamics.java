package org.reachline.check.plan;

import com.google.common.base.Suppliers;
import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.reachline.model.Claim;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.StateFormula;
import org.reachline.model.Switch;
import org.reachline.model.canonical.CanonicalNumbering;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.task.Task;

/**
 * What decides a task's reachable states: the task without its invariants and claims, and without the switches that leave it,
 * unless they are urgent and so stop time.
 *
 * @param canonical the form of that, in which none of them has had any say
 * @param exits where the switches that it leaves out are open, as the bytes of a claim
 */
record TaskDynamics(CanonicalTask canonical, CanonicalNumbering numbering, Supplier<byte[]> exits) {
    static TaskDynamics of(Task task) {
        Model model = task.model();
        List<Configuration> nets = model.configurations().stream()
                .map(TaskDynamics::withoutInvariants)
                .toList();
        int[] indexes = IntStream.range(0, model.switches().size())
                .filter(index -> includes(model.switches().get(index)))
                .toArray();
        List<Switch> relevant =
                Arrays.stream(indexes).mapToObj(model.switches()::get).toList();
        CanonicalTask canonical = CanonicalTask.of(new Task(
                new Model(nets, relevant, model.rules(), model.initial()),
                task.entries(),
                task.seeksStandstill(),
                task.seeksTimeLock(),
                List.of()));
        CanonicalNumbering own = canonical.numbering();
        int[] switches =
                Arrays.stream(own.switches()).map(index -> indexes[index]).toArray();
        return new TaskDynamics(
                canonical,
                new CanonicalNumbering(own.configurations(), own.places(), own.transitions(), switches),
                Suppliers.memoize(() -> canonical.bytesOf(new Claim.Count(StateFormula.opening(
                        model, index -> !includes(model.switches().get(index)))))));
    }

    byte[] bytes() {
        return canonical.bytes();
    }

    /**
     * Returns a claim in this form's order, so that equal bytes mean the same search. Any switch that leaves
     * the task ends a wait, so a {@code leads to} also depends on where those are open.
     */
    byte[] bytesOf(Claim claim) {
        return claim instanceof Claim.LeadsTo
                ? Bytes.concat(canonical.bytesOf(claim), exits.get())
                : canonical.bytesOf(claim);
    }

    static boolean includes(Switch change) {
        return change.target() != Switch.OUTSIDE || change.urgent();
    }

    static Configuration withoutInvariants(Configuration net) {
        return new Configuration(
                net.name(), net.places(), net.transitions(), List.of(), net.instances(), net.location());
    }
}
