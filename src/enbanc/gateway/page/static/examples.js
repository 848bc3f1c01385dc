// Starting points that show how to lead a model which only continues text.

export const EXAMPLES = [
  {
    name: "Limitation of liability",
    precedent: "",
    opening: "Limitation of Liability. In no event shall either party be liable to the other for",
  },
  {
    name: "Licence grant",
    precedent: "",
    opening: "Grant of License. Subject to the terms of this Agreement, the Licensor grants to the Licensee",
  },
  {
    name: "Termination, from a precedent",
    precedent:
      "Termination. The Supplier may terminate this Agreement by written notice if the Customer fails to " +
      "comply with any of its terms and does not cure the breach within thirty (30) days. Upon termination, " +
      "the Customer must stop using the Software and destroy all copies of it.",
    opening: "Termination for Breach. The Customer may terminate this Agreement if",
  },
];
