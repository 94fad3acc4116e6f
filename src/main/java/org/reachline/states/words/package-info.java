/**
 * States as <i>words</i>: up to 32 states of one marking in a dozen bytes, whose cost hardly depends on the order of a search.
 *
 * <p>A clock <i>runs</i> if it is above 0 and below its stop. A word is a <i>key</i>, which packs a value for each clock, and a
 * <i>mask</i>. Bit b of the mask is the state whose running clocks are all b further on, and still run. The youngest running clock
 * of a key is 1, 33, 65 and so on, so each state has just one word. A key with no running clock has only bit 0.
 */
package org.reachline.states.words;
