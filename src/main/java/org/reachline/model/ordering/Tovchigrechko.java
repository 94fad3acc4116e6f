package org.reachline.model.ordering;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Tovchigrechko's refinement of Noack's greedy order for the places of a net. It takes next the place whose transitions
 * have the largest share of their places taken already, so it follows the flow of tokens. Deterministic.
 */
public final class Tovchigrechko {
    /** The different vertices that a transition takes from, and those that it puts on. */
    public record Flow(int[] inputs, int[] outputs) {}

    private final List<Flow> flows;
    private final List<List<Integer>> flowsAt;
    private final int[] inputsPlaced;
    private final int[] outputsPlaced;
    private final double[] pulls;
    private final int[] degrees;

    private Tovchigrechko(int size, List<Flow> flows) {
        this.flows = flows;
        flowsAt = Stream.<List<Integer>>generate(ArrayList::new).limit(size).toList();
        inputsPlaced = new int[flows.size()];
        outputsPlaced = new int[flows.size()];
        pulls = new double[size];
        degrees = new int[size];
    }

    /** Returns the vertices in the order in which they are taken. */
    public static int[] of(int size, List<Flow> flows) {
        return new Tovchigrechko(size, flows).order();
    }

    private int[] order() {
        for (int index = 0; index < flows.size(); index++) {
            for (int vertex :
                    Ints.concat(flows.get(index).inputs(), flows.get(index).outputs())) {
                List<Integer> at = flowsAt.get(vertex);
                if (at.isEmpty() || at.getLast() != index) {
                    at.add(index);
                    degrees[vertex]++;
                }
            }
            addPulls(index, 1);
        }
        int[] order = new int[pulls.length];
        boolean[] placed = new boolean[pulls.length];
        for (int position = 0; position < order.length; position++) {
            int best = -1;
            for (int vertex = 0; vertex < order.length; vertex++) {
                if (!placed[vertex] && (best < 0 || weight(vertex) > weight(best) + 1e-9)) {
                    best = vertex;
                }
            }
            order[position] = best;
            placed[best] = true;
            for (int index : flowsAt.get(best)) {
                addPulls(index, -1);
                inputsPlaced[index] += Ints.contains(flows.get(index).inputs(), best) ? 1 : 0;
                outputsPlaced[index] += Ints.contains(flows.get(index).outputs(), best) ? 1 : 0;
                addPulls(index, 1);
            }
        }
        return order;
    }

    private double weight(int vertex) {
        return pulls[vertex] / Math.max(1, degrees[vertex]);
    }

    private void addPulls(int index, int sign) {
        Flow flow = flows.get(index);
        double inputs = Math.max(1, flow.inputs().length);
        double outputs = Math.max(1, flow.outputs().length);
        double ofOutputs = Math.max(0.2, 2.0 * outputsPlaced[index]) / outputs;
        for (int vertex : flow.inputs()) {
            pulls[vertex] += sign * ((inputsPlaced[index] + 1) / inputs + ofOutputs);
        }
        for (int vertex : flow.outputs()) {
            pulls[vertex] += sign * (Math.max(0.1, inputsPlaced[index]) / inputs + ofOutputs);
        }
    }
}
