package org.reachline.model.canonical;

import java.util.ArrayList;
import java.util.List;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Switch;
import org.reachline.model.task.Task;

/** Orders a task by turning all of it into one graph and labelling that. */
final class TaskGraph {
    private final LabelledGraph graph;
    private final List<NetGraph> nets = new ArrayList<>();

    private TaskGraph(Model model) {
        int nodes = model.configurations().stream()
                .mapToInt(net -> net.places().size() + net.transitions().size())
                .sum();
        graph = new LabelledGraph(nodes + nodes / 2 + 2 * model.switches().size());
    }

    static TaskOrder order(Task task) {
        return new TaskGraph(task.model()).label(task);
    }

    private TaskOrder label(Task task) {
        for (Configuration configuration : task.model().configurations()) {
            nets.add(new NetGraph(graph, configuration, task.entries().contains(nets.size())));
        }
        KeptPlaceGraph kept = new KeptPlaceGraph(graph, nets, task.model());
        int[] switches = task.model().switches().stream()
                .mapToInt(change -> addSwitch(change, kept))
                .toArray();
        ClaimGraph claimGraph = new ClaimGraph(graph, nets);
        int[] claims = task.claims().stream().mapToInt(claimGraph::add).toArray();
        int[] ranks = graph.canonicalRanks();
        return new TaskOrder(
                Permutation.byRank(nets.stream().mapToInt(NetGraph::root).toArray(), ranks),
                Permutation.byRank(switches, ranks),
                Permutation.byRank(claims, ranks),
                nets.stream().map(net -> net.order(ranks)).toList(),
                graph.isSymmetric(),
                graph.steps());
    }

    private int addSwitch(Switch change, KeptPlaceGraph kept) {
        int vertex = graph.addVertex(Role.SWITCH.hash((change.urgent() ? 1 : 0) + (change.deadEnd() ? 2 : 0)));
        NetGraph source = nets.get(change.source());
        graph.addEdge(vertex, source.root(), Role.SOURCE.hash());
        source.addFormula(vertex, change.guard());
        if (change.target() != Switch.OUTSIDE) {
            NetGraph target = nets.get(change.target());
            graph.addEdge(vertex, target.root(), Role.TARGET.hash());
            kept.add(change, vertex);
        }
        return vertex;
    }
}
