package org.reachline.model.language.text;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.reachline.model.language.syntax.Name;

/** Things with distinct names, numbered in the order of their declaration. Not thread-safe. */
final class Namespace<T> {
    private final Map<String, Integer> indexes = new LinkedHashMap<>();
    private final List<Name> names = new ArrayList<>();
    private final List<T> values = new ArrayList<>();
    private final String kind;

    /** The kind is what error messages call these things. */
    Namespace(String kind) {
        this.kind = kind;
    }

    void declare(Name name, T value) {
        Integer earlier = indexes.putIfAbsent(name.text(), values.size());
        if (earlier != null) {
            throw name.repeats(names.get(earlier));
        }
        names.add(name);
        values.add(value);
    }

    int indexOf(Name name) {
        Integer index = indexes.get(name.text());
        if (index == null) {
            throw name.unknown(kind, names());
        }
        return index;
    }

    T get(Name name) {
        return values.get(indexOf(name));
    }

    Optional<T> find(String name) {
        return Optional.ofNullable(indexes.get(name)).map(values::get);
    }

    boolean has(Name name) {
        return indexes.containsKey(name.text());
    }

    Set<String> names() {
        return indexes.keySet();
    }

    List<T> values() {
        return values;
    }

    int size() {
        return values.size();
    }
}
