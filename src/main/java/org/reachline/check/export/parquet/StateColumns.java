package org.reachline.check.export.parquet;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.reachline.model.Configuration;
import org.reachline.model.Model;
import org.reachline.model.Place;
import org.reachline.model.ReactionNames;
import org.reachline.model.SpreadVariable;

/**
 * The columns of a model's states: {@code id}, {@code configuration}, and the groups {@code marking} and {@code clocks}. Those have a column
 * for each name of a place, or of a timed place, in any configuration. Immutable.
 */
final class StateColumns {
    static final int ID = 0;
    static final int CONFIGURATION = 1;
    static final int FIRST_OF_PLACES = 2;
    static final int NONE = -1;

    final Model model;
    final MessageType schema;

    /** By configuration and place, with {@link #NONE} for a controller's auxiliary place. */
    final int[][] tokenColumns;

    /** Likewise, with {@link #NONE} for a place that has no clock. */
    final int[][] clockColumns;

    /** The columns' names for those places whose own names differ only in case. */
    final Map<String, String> numbered;

    StateColumns(Model model) {
        this.model = model;
        List<Configuration> nets = model.configurations();
        Map<String, Integer> places = new LinkedHashMap<>();
        Map<String, Integer> timed = new LinkedHashMap<>();
        tokenColumns = new int[nets.size()][];
        clockColumns = new int[nets.size()][];
        for (int index = 0; index < nets.size(); index++) {
            Configuration net = nets.get(index);
            tokenColumns[index] = IntStream.range(0, net.places().size())
                    .map(place -> isAuxiliary(place, net)
                            ? NONE
                            : places.computeIfAbsent(
                                    net.places().get(place).name(), _ -> FIRST_OF_PLACES + places.size()))
                    .toArray();
        }
        for (int index = 0; index < nets.size(); index++) {
            List<Place> own = nets.get(index).places();
            long[] stops = nets.get(index).clockStops();
            clockColumns[index] = IntStream.range(0, stops.length)
                    .map(place -> stops[place] == 0
                            ? NONE
                            : timed.computeIfAbsent(
                                    own.get(place).name(), _ -> FIRST_OF_PLACES + places.size() + timed.size()))
                    .toArray();
        }
        numbered = numberTwins(places.keySet());
        List<Type> fields = new ArrayList<>(List.of(
                Types.required(PrimitiveTypeName.INT64).named("id"),
                Types.required(PrimitiveTypeName.BINARY)
                        .as(LogicalTypeAnnotation.stringType())
                        .named("configuration")));
        group("marking", PrimitiveTypeName.INT32, places.keySet()).ifPresent(fields::add);
        group("clocks", PrimitiveTypeName.INT64, timed.keySet()).ifPresent(fields::add);
        schema = new MessageType("states", fields);
    }

    private static boolean isAuxiliary(int place, Configuration net) {
        return !net.instances().getFirst().path().isEmpty()
                && (ReactionNames.isGenerated(net.places().get(place).name())
                        || !SpreadVariable.at(place, net).values().isEmpty());
    }

    /** DuckDB and Spark ignore case. If one twin kept its name, they would give its column for the name of the other too. */
    private static Map<String, String> numberTwins(Set<String> places) {
        Map<String, List<String>> spellings = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        places.forEach(
                name -> spellings.computeIfAbsent(name, _ -> new ArrayList<>()).add(name));
        Map<String, String> numbered = new TreeMap<>();
        for (List<String> twins : spellings.values()) {
            if (twins.size() > 1) {
                int number = 0;
                for (String name : new TreeSet<>(twins)) {
                    do {
                        number++;
                    } while (spellings.containsKey(name + "#" + number));
                    numbered.put(name, name + "#" + number);
                }
            }
        }
        return numbered;
    }

    /** Parquet has no empty groups. */
    private Optional<Type> group(String name, PrimitiveTypeName type, Set<String> members) {
        List<Type> fields = members.stream()
                .map(place -> numbered.getOrDefault(place, place))
                .<Type>map(Types.required(type)::named)
                .toList();
        return fields.isEmpty() ? Optional.empty() : Optional.of(new GroupType(Type.Repetition.REQUIRED, name, fields));
    }
}
