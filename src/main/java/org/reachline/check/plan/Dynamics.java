package org.reachline.check.plan;

import java.util.List;
import org.reachline.canonical.CanonicalTask;
import org.reachline.canonical.Numbering;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.task.Task;

/**
 * What decides a task's reachable states: the task without its invariants, and without the switches that leave it,
 * unless they are urgent and so stop time.
 *
 * @param bytes the canonical form of that, in which neither has had any say
 */
record Dynamics(byte[] bytes, Numbering numbering) {
    static Dynamics of(Task task) {
        Model model = task.model();
        List<Configuration> nets = model.configurations().stream()
                .map(net -> new Configuration(
                        net.name(), net.places(), net.transitions(), List.of(), net.instances(), net.location()))
                .toList();
        List<Switch> relevant = model.switches().stream()
                .filter(change -> change.target() != Switch.OUTSIDE || change.urgent())
                .toList();
        CanonicalTask canonical = CanonicalTask.of(new Task(
                new Model(nets, relevant, model.rules(), model.initial()), task.entries(), task.seeksStandstill()));
        return new Dynamics(canonical.bytes(), canonical.numbering());
    }
}
