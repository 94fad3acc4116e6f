/** States packed as bit fields of tokens, which any model allows. */
package org.reachline.states.encoding.field;
