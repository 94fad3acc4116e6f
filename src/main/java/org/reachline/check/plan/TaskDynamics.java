package org.reachline.check.plan;

import com.google.common.primitives.Bytes;
import java.util.Arrays;
import java.util.List;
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
 * @param bytes the canonical form of that, in which none of them has had any say
 * @param claims the task's claims in that form's order
 */
record TaskDynamics(byte[] bytes, CanonicalNumbering numbering, List<byte[]> claims) {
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
                canonical.bytes(),
                new CanonicalNumbering(own.configurations(), own.places(), own.transitions(), switches),
                task.claims().stream()
                        .map(claim -> keyOf(claim, model, canonical))
                        .toList());
    }

    /** Any switch that leaves the task ends a local wait, so that verdict also depends on where those are open. */
    private static byte[] keyOf(Claim claim, Model model, CanonicalTask canonical) {
        if (!(claim instanceof Claim.LeadsTo) || !claim.scope().isLocal()) {
            return canonical.bytesOf(claim);
        }
        StateFormula exits =
                StateFormula.opening(model, index -> !includes(model.switches().get(index)));
        return Bytes.concat(canonical.bytesOf(claim), canonical.bytesOf(new Claim.Count(exits)));
    }

    static boolean includes(Switch change) {
        return change.target() != Switch.OUTSIDE || change.urgent();
    }

    static Configuration withoutInvariants(Configuration net) {
        return new Configuration(
                net.name(), net.places(), net.transitions(), List.of(), net.instances(), net.location());
    }
}
