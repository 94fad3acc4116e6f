package org.reachline.check.job;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.reachline.canonical.CanonicalTask;
import org.reachline.check.Answer;
import org.reachline.model.Model;
import org.reachline.model.Move;
import org.reachline.model.Switch;
import org.reachline.task.Goal;
import org.reachline.task.Outcome;
import org.reachline.task.Share;
import org.reachline.task.Task;
import org.reachline.task.Witness;

/**
 * A task cut out of a model: what some entries of one group may reach within that group. Immutable.
 *
 * @param configurations the model's index of each configuration of the task
 * @param switches the model's index of each switch of the task
 */
record ModelPart(Set<Integer> entries, List<Integer> configurations, List<Integer> switches, CanonicalTask canonical) {
    static ModelPart cut(Model model, KeepGroups groups, Set<Integer> entries) {
        List<Integer> configurations = groups.closureWithinGroup(entries);
        List<Integer> switches = groups.switchesFrom(configurations);
        List<Switch> cutSwitches = new ArrayList<>();
        for (int index : switches) {
            Switch change = model.switches().get(index);
            int source = configurations.indexOf(change.source());
            int target = groups.leavesGroup(index) ? Switch.OUTSIDE : configurations.indexOf(change.target());
            cutSwitches.add(
                    new Switch(change.name(), source, target, change.guard(), change.kept(), change.location()));
        }
        Model cut = new Model(
                configurations.stream().map(model.configurations()::get).toList(), cutSwitches, model.rules(), 0);
        Task task = new Task(cut, entries.stream().map(configurations::indexOf).toList());
        return new ModelPart(Set.copyOf(entries), configurations, switches, CanonicalTask.of(task));
    }

    /** Turns an answer to the canonical task into the model's terms. */
    PartAnswer lift(Answer answer) {
        Outcome outcome = canonical.restore(answer.outcome());
        Map<Integer, Share> shares = new HashMap<>();
        outcome.shares().forEach(share -> shares.put(configurations.get(shares.size()), share));
        return new PartAnswer(
                this,
                answer,
                shares,
                outcome.witnesses().stream().map(this::lift).toList());
    }

    private Witness lift(Witness witness) {
        Goal goal = witness.goal();
        int index = goal.kind() == Goal.Kind.EXIT ? switches.get(goal.index()) : goal.index();
        return new Witness(
                new Goal(goal.kind(), configurations.get(goal.configuration()), index),
                configurations.get(witness.entry()),
                witness.moves().stream().map(this::lift).toList(),
                witness.traceLeftOut());
    }

    private Move lift(Move move) {
        return move instanceof Move.Reconfigure(long delay, int index)
                ? new Move.Reconfigure(delay, switches.get(index))
                : move;
    }
}
