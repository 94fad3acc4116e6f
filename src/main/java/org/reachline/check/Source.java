package org.reachline.check;

import com.fasterxml.jackson.annotation.JsonProperty;

/** Where an answer came from. */
public enum Source {
    /** The result of an identical task, stored or under way, or the kept graph of one with the same dynamics. */
    @JsonProperty("stored")
    STORED,
    @JsonProperty("composed")
    COMPOSED,
    @JsonProperty("explored")
    EXPLORED,
    /** Proofs and walks have decided it without a count. */
    @JsonProperty("proved")
    PROVED,
    /** No answer was needed: the configuration is never entered. */
    @JsonProperty("none")
    NONE
}
