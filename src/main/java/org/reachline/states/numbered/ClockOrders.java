package org.reachline.states.numbered;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.reachline.model.Model;
import org.reachline.model.canonical.CanonicalTask;
import org.reachline.model.ordering.DisjointSets;
import org.reachline.model.task.Task;
import org.reachline.semantics.step.IndexedNet;
import org.reachline.semantics.step.Nets;
import org.reachline.states.symbolic.marking.PlaceOrder;

/**
 * The order in which the clocks of each configuration rank its states. It depends on the model alone, whereas that of a kept graph's parts
 * depends on the task that was explored first.
 *
 * <p>It is found as a search finds its own. So it keeps the sets small, and those of most parts need no rewriting.
 */
final class ClockOrders {
    private ClockOrders() {}

    /** Returns the timed places of each configuration, in order. */
    static int[][] of(Model model) {
        int[][] orders = new int[model.configurations().size()][];
        DisjointSets groups = new DisjointSets(orders.length);
        model.switches().stream()
                .filter(change -> !change.kept().isEmpty())
                .forEach(change -> groups.join(change.source(), change.target()));
        Map<Integer, List<Integer>> members = IntStream.concat(
                        IntStream.of(model.initial()), IntStream.range(0, orders.length))
                .distinct()
                .boxed()
                .collect(Collectors.groupingBy(groups::leastWith));
        for (List<Integer> group : members.values()) {
            CanonicalTask task = CanonicalTask.of(Task.of(model.restrictedTo(group)));
            Nets nets = new Nets(CanonicalTask.decode(task.bytes()));
            PlaceOrder order = new PlaceOrder(nets);
            for (int index = 0; index < nets.size(); index++) {
                IndexedNet net = nets.get(index);
                int[] originals = task.numbering().places()[index];
                orders[group.get(task.numbering().configurations()[index])] = Arrays.stream(order.places(index))
                        .filter(place -> net.stop(place) > 0)
                        .map(place -> originals[place])
                        .toArray();
            }
        }
        return orders;
    }
}
