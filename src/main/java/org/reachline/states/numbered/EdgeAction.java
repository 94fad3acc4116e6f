package org.reachline.states.numbered;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an edge does after its wait, by names: it fires some transitions, or takes a switch. Immutable. */
public final class EdgeAction {
    /** Programs that hold every number as a double can hold this many bits. */
    private static final int ID_BITS = 53;

    private final List<String> transitions;
    private final @Nullable String switchName;
    private final String label;
    private final long id;

    /** It has either transitions, sorted, or a switch. */
    @JsonCreator
    public EdgeAction(
            @JsonProperty("transitions") List<String> transitions,
            @JsonProperty("switch") @Nullable String switchName) {
        this.transitions = List.copyOf(transitions);
        this.switchName = switchName;
        label = switchName == null ? "fire " + String.join(" ", transitions) : "switch " + switchName;
        Hasher hasher = Hashing.murmur3_128().newHasher().putString(label, UTF_8);
        transitions.forEach(name -> hasher.putInt(name.length()));
        id = hasher.hash().asLong() >>> (Long.SIZE - ID_BITS);
    }

    @JsonProperty("transitions")
    public List<String> transitions() {
        return transitions;
    }

    @JsonProperty("switch")
    public @Nullable String switchName() {
        return switchName;
    }

    public String label() {
        return label;
    }

    /** Returns a hash of its names. So whoever writes some of a graph's edges can name it without knowing the other actions. */
    public long id() {
        return id;
    }
}
