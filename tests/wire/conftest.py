from tests.coordinator.court import court as court
